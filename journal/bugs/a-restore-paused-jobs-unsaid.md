# A restore brought back a pause of jobs

**Found by** a model-run tester of the operator's tools.

**How it showed.** The backup was made during `shoal jobs pause`. After its restore every job waited until its deadline, and no command had said why.

**Cause.** The pause is a record like any other.

**Fix.** Neither a restore nor a repair takes it from a backup.

**Test.** `test_a_restore_brings_back_no_pause_of_jobs` in `tests/repair/test_lost_writes.py`.
