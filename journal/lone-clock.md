# When a lone coordinator believes its clock

**The problem.** After a reboot, a clock that is an hour ahead looks just like an hour without power. In the first case a job must go on, and in the second it must fail for its deadline.
Two tests had the same inputs and opposite demands, so no rule on the clock and the uptime could pass both ([the earlier tries](bugs/a-wrong-clock-after-a-reboot.md)).

| Option | Ends early | Ends late |
| --- | --- | --- |
| Always believe the clock | By any error of the clock | Never |
| Believe gaps of under five minutes, as 0.3.1 did | By up to five minutes | By any longer gap, even with a right clock |
| Count only uptime | Never | After every reboot |
| Ask a time server | If it is wrong | Without a network. It also needs a setting |
| Ask the kernel whether the clock is synchronised (chosen) | If the time service is wrong | Only until that has synchronised |

**The rule.** `adjtimex`, with no mode set, only reads, and needs no privilege. A time service sets the state, and setting the clock by hand clears it. A call that is refused counts as "no".

- The clock decides if it is synchronised now, and was believed when the job came. Without the second part, a job that came while the clock was behind would end at its correction.
- Otherwise, within the job's own boot, the uptime decides.
- After another boot, the job is taken to be as old as the front's process, and the clock must agree that it is overdue.

**A wrong guess.** The machine's uptime seemed a safe bound on the age of a job from another boot, and 0.3.1 used it. But a backup may be restored on a machine that has been up for a month.

A running job's time is counted again every 10 s, so a correction or a sleep ends it even if nobody asks. That no longer restarts its attempt, as the doubt of 0.3.1 did each minute.

**What it deleted.** The stored list of gaps between sweeps, and the note that backups had for it. A store of an earlier release keeps that one small record, which nothing reads.

**Cost.** On a machine that never synchronises, a short reboot used to keep deadlines. Now a job gets its whole deadline again, after each restart of the front in that boot too. A restore there may run a job that is overdue.
Sweeps still gain at most five minutes each minute, since a deletion can't be undone and waiting costs only room.

**Later.** [The cluster's running time](bugs/one-clock-ended-jobs-in-three-ways.md) replaced the process's start, so a reboot costs only the time without power.

**Not tried.** The tests replace the kernel's answer. The real call was only seen to say "unsynchronised", on Linux. macOS has the call as `ntp_adjtime`.

**Tests.** `tests/front/jobs/test_lone_clock.py`.
