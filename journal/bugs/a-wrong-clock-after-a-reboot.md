# After a reboot, a lone wrong clock ended jobs

Left open by [an earlier fix](lone-clock-ended-jobs.md), whose author (model-run) noted it.

**How it showed.** A lone coordinator that booted with its clock ahead failed its waiting jobs for their deadlines. Outside Linux a restart was enough.

**Cause.** A deadline by uptime held only within one named boot. Otherwise the wall clock decided alone.

**Fix.** The uptime must agree. A job that came before this boot is at least as old as the boot, and nothing more is certain. Where boots have no names, an uptime that has not gone back is taken for the same boot, which can only make the job seem younger.

**A fault of that fix.** An independent test (model-run) rebooted with a right clock, and a deadline of 60 s came at 107 s. The next rule believed the clock once the sweeps' stored time had caught up with it. That took a quarter of the gap, so a wrong clock still ended jobs early.

**The present rule.** A clock that is an hour ahead looks exactly like an hour without power. But ending late loses nothing, and ending early does. So the store lists each stretch of over five minutes without a sweep, and a lone coordinator never counts those against a job. Sweeps come each minute, so that is any gap of over three to four minutes.

**Tests.** `tests/front/jobs/test_lone_clock.py`, above all `test_no_number_of_sweeps_makes_a_clocks_jump_count_against_a_job`.

**Cost.** After a long time without power, a job that can't run ends late by that time. One that can still runs and is charged, though after days its result may count as expired.

**What remains.** A shorter gap is believed, or an ordinary reboot would break deadlines. So a clock that boots under five minutes ahead can end a job that much early. An open test had that case. Its inputs are those of `test_a_job_keeps_its_deadline_through_a_short_reboot`, so no rule can pass both.

**An independent reading (model-run)** agrees for the clock and the uptime, which are the same in both tests. A third source, such as the kernel's word on whether its clock is synchronised, might tell some cases apart, and was not tried.

**Later.** [That third source](../lone-clock.md) replaced the list of gaps.
