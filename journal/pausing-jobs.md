# Pausing jobs for an upgrade

**The problem.** An upgrade [refuses](bugs/upgrade-failed-running-job.md#the-fix-of-04) while a job has begun whose reply it might change. A busy cluster always has one.

| Option | Why not |
| --- | --- |
| Refuse new jobs with 503 | Up to 20,000 accepted ones would still have to run first, and clients would see an outage |
| A setting | It needs a restart of every coordinator, and another to undo |
| A flag that only `resume` clears | An operator who forgets that after the upgrade fails every job for its deadline |
| A record in the store that names the paused release (chosen) | |

A front reads the record before a response's attempt and before a batch's first line, at most once a second.

- **"Begun" means that its id is bound,** not that it has a token. A job in an engine's line already has its revision, so holding it back would block the upgrade until its deadline.
- **A held job keeps no turn.** Treating the pause as one more passing refusal would have been shorter. But each refused job keeps one of 16 turns for a second, so a begun job could stand behind 20,000 of them for 20 minutes (derived).
- **A batch that has a result goes on.** Its lines are bound to nothing, so the upgrade does not wait for it.

**Cost.** One read a second at each front that is starting jobs. Deadlines run on during a pause.

**Tests.** `tests/front/jobs/test_pausing.py`.
