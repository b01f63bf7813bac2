# The manual's nginx refused batch files

Found by an independent test of jobs (model-run).

**How it showed.** A file of 2 MB got nginx's 413.

**Cause.** Its default limit is 1 MB.

**Fix.** The manual's block sets `client_max_body_size`.

**Test.** `test_the_manuals_proxy_takes_the_largest_file` in `tests/front/jobs/test_batches.py`.

**Cost.** None.
