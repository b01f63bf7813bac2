# One wrong clock ended jobs and hid files, in three ways

**Found by** model-run testers of 0.4.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One of three restarted nine days behind. A job that it took at once failed within a second, and a file got 404 | It dated by its own clock until it had heard another | With other coordinators in its map, it first waits for their time, for up to 3 s |
| One of two was two hours behind, and was put right. Its job failed after 1 s of 3,600 | Of two clocks, each dated by its own | The later one dates |
| A coordinator that was alone in its fleet and an hour ahead expired another fleet's batch | Fronts heard only their own fleet's clocks | Stewards tell their time in the pings that they already exchange |

**The kind.** Each of those leaves a case: after a power cut, the slow one may boot first and serve alone, and the others come later. A job already noted whether its clock was believed, but only a lone coordinator read that, and files had no such note.
Now one rule holds for jobs, files and sweeps: a date counts only if its clock was believed then, and is now. Otherwise something that can't jump must agree. That is the uptime in the same boot, the time since this process first saw the job, or the cluster's running time, which the store already counted for charges.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Refuse jobs and files until another clock is heard | A lone survivor would take none |
| Never date before the latest time in the store | A power cut of an hour still costs each job and file that hour |
| Hide files by the sweeps' time, as jobs are | Sweeps catch up at five times the pace, so a file of seven days would go after 34 hours |
| Let the running time alone end things | After an outage, deadlines would be late with right clocks too |
| Of two, believe the own clock if the kernel calls it synchronised | A wrong time service would still end jobs |

**A first try** took every date from before the first news as unbelieved, with no wait. Nothing ended early, but nine tests showed the price: a job from a front's first second kept no deadline at any other front.

**What it deleted.** The process's start as a bound on a job's age, which was wrong for another coordinator's job. A lone clock no longer hides files, so the 413 that named hidden ones is gone, with `next_sweep_s`.

**Cost.** A job, a queue entry and a file each have one more number. Of two clocks, one that is ahead now dates the other's jobs too. Those end on time while their coordinator lives, and otherwise late by the difference.

**What remains.** A lone coordinator without a synchronised clock no longer gives a job its whole deadline again after a reboot. It still ends it late by its time without power, and up to four minutes. [No rule can tell that time](../lone-clock.md) from a clock that is ahead.

**A fault of the fix.** A model-run tester put a lone clock right that was ten days behind, and its finished jobs got 404. Their dates lay before the store's founding, so they looked like expired jobs that a restore had brought back. A job now names the store that took it, which is never such a restore.
The same tester saw a front that had just started with a fast clock hide a file for a moment. Every call about a job or a file now waits for the others' time.

**Tests.** `tests/front/jobs/test_one_wrong_clock.py`, and `tests/open/test_jobs.py` for what remains.
