# A file's name refused its upload

Found by an independent test of jobs (model-run).

**How it showed.** `lr=1;seed=2;n=3.jsonl` got 400.

**Cause.** aiohttp splits a quoted name at its semicolons.

**Fix.** They are masked while it parses.

**Test.** `test_a_files_name_may_have_semicolons` in `tests/front/jobs/test_batches.py`.

**Cost.** None.
