# Coordinators on one kernel failed each other's jobs

Found by an independent test of faults under load (model-run).

**How it showed.** A coordinator restarted in a time namespace of its own, and failed another's job a day before its deadline.

**Cause.** Until it had heard the others it seemed alone, and took their uptime for its own, since the boot's name matched.

**Fix.** An uptime also names its coordinator.

**Test.** `test_another_coordinators_uptime_ends_no_job_though_they_share_a_boot`.

**Cost.** A few bytes in each job.
