# A cancelled job held up all others of its account

Found by a reading before its release (model-run), and shown by a test.

**How it showed.** Two jobs waited for a version that had been replaced, and their owner cancelled them. No later job of that account started at that front.

**Cause.** Ordinary jobs waited while the account had a line of jobs that go first. That line was held weakly, so it should have vanished with its last job. But a cancelled task's traceback kept it in a cycle, and a front makes a full collection only after its heap has grown.

**Fix.** They wait only while a job holds that line's lock.

**Test.** `test_cancelled_jobs_of_a_replaced_version_hold_up_no_others`.
