# A stall retired the version that a batch kept

**Found by** a model-run tester of 0.4.1's later fixes, with real processes. The moving of a stalled fleet's jobs had made it.

**How it showed.** A batch's later lines named the serving version, and both twins published. Its own fleet then lacked devices for 25 s. The old version retired there, and those lines got 410.

**Cause.** A front held the versions of the jobs that its fleet ran, and the batch had moved to the twin.

**Fix.** A front also holds those of its fleet's own jobs that another runs, as its last scan of the queue found them.

**Test.** `test_a_batch_that_has_moved_to_a_twin_keeps_its_version_at_home` in `tests/front/fleets/test_lookalikes.py`.

**Cost.** If such a job ends at the twin, its version stays until the next scan, for up to a minute.
