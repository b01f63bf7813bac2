# After a reboot, a lone wrong clock ended jobs

Left open by [an earlier fix](lone-clock-ended-jobs.md), whose author (model-run) noted it.

**How it showed.** A lone coordinator that booted with its clock ahead failed its waiting jobs for their deadlines. Outside Linux a restart was enough.

**Cause.** A deadline by uptime held only within one named boot. Otherwise the wall clock decided alone.

**Fix.** The uptime must agree. A job that came before this boot is at least as old as the boot, and nothing more is certain. Where boots have no names, an uptime that has not gone back is taken for the same boot, which can only make the job seem younger.

**A fault of that fix.** An independent test (model-run) rebooted with a right clock, and a deadline of 60 s came at 107 s. So the clock is now believed while the sweeps' stored time is within five minutes of it. That time gains four minutes on it each minute.

**Tests.** `test_a_lone_coordinators_clock_ends_no_job_after_a_reboot` and `test_a_job_keeps_its_deadline_through_a_short_reboot`.

**Cost.** A clock that is an hour ahead looks exactly like an hour without power, so no rule is right for both. After either, a job may run on for a quarter of an hour, and then the clock is believed. So it can end late under a right clock, and early under one that is ahead by less than four days. After days without power a job still runs and is charged, though its result may by then count as expired.
