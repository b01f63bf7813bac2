# A lone coordinator's wrong clock ended jobs

Found by an independent test of jobs (model-run).

**How it showed.** A jump ahead ended or hid jobs at every process but the one that had accepted them.

**Cause.** Fronts judge by most coordinators' clocks, and there was only one.

**Fix.** A job also has its deadline by its machine's uptime, which a lone coordinator goes by. No clock hides a job that has not ended.

**Test.** `test_a_lone_coordinators_clock_ends_and_hides_no_job` in `tests/front/jobs/test_passing_states.py`.

**What remains.** After a reboot, a clock that is a day ahead looks exactly like a day without power. Only Linux names its boots here.

**Cost.** Time in which the machine sleeps does not count.
