# A fleet without devices bound jobs that a twin could have run

**Found by** a model-run tester of 0.4.1's later fixes, with real processes.

**How it showed.** Twins with two versions both lacked devices, and one accepted three responses. The other recovered and stood idle, while they expired.

**Cause.** An engine takes a chat while a slice is uncovered, and waits. That bound each id to a version that only the stalled fleet had.

**Fix.** Among several fleets, a job's id is not bound while a slice is uncovered. The job tries again, as after any 503.

**Test.** `test_a_fleet_that_lacks_devices_binds_no_job_that_a_twin_could_run` in `tests/front/fleets/test_lookalikes.py`.

**Cost.** Such a job starts up to 8 s after the devices' return, and not at once.
