# After a reboot, a lone wrong clock ended jobs

Left open by [an earlier fix](lone-clock-ended-jobs.md), whose author (model-run) noted it.

**How it showed.** A lone coordinator that booted with its clock ahead failed its waiting jobs for their deadlines. Outside Linux a restart was enough.

**Cause.** A deadline by uptime held only within one named boot. Otherwise the wall clock decided alone.

**Fix.** The uptime must agree. A job that came before this boot is at least as old as the boot, and nothing more is certain. Where boots have no names, an uptime that has not gone back is taken for the same boot, which can only make the job seem younger.

**Test.** `test_a_lone_coordinators_clock_ends_no_job_after_a_reboot`.

**Cost.** A clock that is an hour ahead looks exactly like an hour without power, so no rule is right for both. This one errs towards keeping the job. With a right clock, a job that can't finish ends late, by the time from its acceptance to the boot. After days without power a job still runs and is charged, though its result may by then count as expired.
