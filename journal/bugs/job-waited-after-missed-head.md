# A new job could wait 5 s for nothing

Found by the test suite.

**How it showed.** A test of a deadline of 1.5 s failed once. Its output was not kept, and 40 further runs passed, so this cause comes from reading.

**Cause.** A scan could see a job's ticket before its head was stored. The job's task then slept for 5 s, and made no attempt before the deadline.

**Fix.** The front that accepts a job starts its task anew.

**Test.** `test_a_job_whose_ticket_was_seen_before_its_head_does_not_wait` in `tests/front/jobs/test_passing_states.py`.

**Cost.** None.
