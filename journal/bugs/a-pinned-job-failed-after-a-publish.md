# A waiting job that named its version failed after a publish

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** It was accepted, and then failed with `model_not_found`.

**Cause.** Nothing held its version while it waited, and only the serving version could be bound.

**Fix.** Its ticket holds the version from its acceptance on, and it runs there.

**Test.** `test_a_waiting_job_that_names_its_version_outlasts_a_publish`.

**Cost.** The old version stays until such a job has run. On a fleet with room for only two versions, the next publish waits for that, as it does for any job that has begun.
An independent test (model-run) showed that the publish then blamed the serving version. It now names the cause (`test_a_rollout_that_waits_for_a_replaced_version_says_so`). The wait is still open, with a test in `tests/open/test_jobs.py`.

**Later.** Such a job also stood behind every job that had come before it, up to 20,000, though those could run on the new version.
Once its version is replaced it now queues again: first in its account's line, and with turns of its own. Putting every job that names a version first would have let anybody pass the line.
So the publish waits only for the jobs that need the old version. It still waits for those, since the only other way is to fail an accepted job. `shoal.place` does not count this passing.
The tests are the last two of `tests/front/jobs/test_versions.py`, and both failed before.
