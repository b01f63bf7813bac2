# A device kept asking coordinators beyond a cut

**Found by** a rerun of the case for [new devices beyond a cut](a-cut-left-new-devices-without-slices.md), by the author of that fix.

**How it showed.** In two runs of five, a new worker that reached one of two coordinators had found no dispatcher after 80 s.

**Cause.** It drew a coordinator at random, and then a dispatcher. Only one try in four could work, and each miss cost a timeout.

**Fix.** The worker and the join page try each once, in random order, before any twice.

**Test.** `tests/worker/test_turns.py`, for the worker.
