# A lone coordinator's wrong clock ended jobs

Found by an independent test of jobs (model-run).

**How it showed.** A jump ahead ended or hid jobs at every process but the one that had accepted them.

**Cause.** Fronts judge by most coordinators' clocks, and there was only one.

**Fix.** A job also has its deadline by its machine's uptime, which a lone coordinator goes by. No clock hides a job that has not ended.

**Test.** `test_a_lone_coordinators_clock_ends_and_hides_no_job` in `tests/front/jobs/test_passing_states.py`.

**Later.** [A reboot](a-wrong-clock-after-a-reboot.md) and [a full account](a-wrong-clock-deleted-files.md) needed fixes of their own.

**Cost.** Time in which the machine sleeps does not count.
