# An absent engine was taken to hold any context of a later version

Found by an independent test of this round's fixes (model-run).

**How it showed.** After a coordinator was removed and a version published, a prompt that no engine holds got 429 in place of 400, and was accepted as a job.

**Cause.** The [fix for restarts](passing-states-ended-jobs.md) remembers engines for a day. An engine that has not loaded a version may hold all of its context, and that rule covered remembered ones too.

**Fix.** An absent engine is taken to hold the most that it held of any version. So a job that was accepted for it still waits for it.

**Test.** `tests/front/engines/test_absent_engines.py`.

**Cost.** None.
