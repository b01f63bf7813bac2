# A burst of batches locked others out

Found by an independent test of jobs (model-run).

**How it showed.** One account had 219 of the 200 batches.

**Cause.** A job counted only once it was stored.

**Fix.** A front counts those that it is storing. A batch also stores its ticket first, and then counts the store's.

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** Two batches that race for the last place may both get 429. An id that loses such a race stays tied to its content.
