# Some ended jobs had no `Server-Timing`

Found by an independent test of jobs (model-run).

**How it showed.** Two ended jobs were fetched without that header. We did not have their records, but found two ways to get such a job.

**Cause.** Only the front that ran a job stored its timing. A cancel did not, nor did a fetch that ended an overdue job.

**Fix.** Whoever ends a job stores one. At a front that did not run it, all its time counts as `turn`.

**Test.** `test_every_ended_job_has_its_timing`.

**Cost.** None.
