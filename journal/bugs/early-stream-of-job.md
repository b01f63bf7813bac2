# A job's early stream was corrupt

Found by an independent test of jobs (model-run).

**How it showed.** With `X-Stream-Early`, a job that had waited in line got a second set of headers within its body.

**Cause.** The job opened a stream of its own.

**Fix.** It goes on in the one that is open.

**Test.** `test_a_stream_that_opened_in_line_becomes_the_jobs` in `tests/front/jobs/test_background.py`.

**Cost.** None.
