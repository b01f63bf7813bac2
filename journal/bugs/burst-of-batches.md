# A burst of batches locked others out

Found by an independent test of jobs (model-run).

**How it showed.** One account had 219 of the 200 batches.

**Cause.** A job counted only once it was stored.

**Fix.** A front counts those that it is storing. A batch also stores its ticket first, and then counts the store's. Of several that don't fit together, the later give way. The first form had no such order, and an independent test (model-run) saw a burst get only 9 of its 100 places.

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** A batch that races for the last places may wait 3 s for its answer. An id that loses such a race stays tied to its content.
