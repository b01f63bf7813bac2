# A gap in the WAL brought back a pause of jobs

**Found by** a model-run tester of [the repair past a gap](a-bad-sector-of-the-wal-lost-sound-records.md).

**How it showed.** Jobs were paused and resumed, and the WAL had a gap between the two. After the repair they were paused again, and nothing said so.

**Cause.** The repair starts from the state before the gap, and replays the later writes but no delete. The same happened without a gap, if the resuming was among the last writes and those were lost.

**Fix.** A record that only says what holds just now (`is_passing`) is dropped if the last state has no trace of it. And the repair of a store that may have lost writes ends any pause and says so, as a restore does. A pause that was still wanted must be given again.

**All else that a gap can bring back,** from a reading of every delete in the source:

| Record | What its return did, or does | Now |
| --- | --- | --- |
| The note of an upgrade under way | It stayed until the next upgrade | Dropped |
| The note of a restore under way | The repair failed: "only part of a backup" | Dropped |
| A forgotten fleet's card | The fleet was back | Dropped |
| Members, holds, claims to room, checkpoints, orphans' claims, detours | They lapse, or are deleted again | Dropped |
| A file or a job that its owner deleted | The log of endings deletes it again | Unchanged |
| Expired heads, parts, answers and pages of use | A sweep takes them again. A closed page counts nothing | Unchanged |
| The queue entry of a job that has ended | Its runner retires it | Unchanged |
| Folded batches of credit | Wanted: the ledger is from before the gap, and folds them again | Unchanged |
| The released deed of an id without credit | Its first key holds that id again | Unchanged |
| A batch that was refused because its file was deleted just then | It is listed, and may run, as after a restore from that moment | [Since mended](a-refused-batch-came-back.md) |

**Not taken.** Replaying every delete. A lost frame leaves a stale page, which can make a sound record look deleted. That costs little for a passing record, and a second answer for an id.

**Tests.** `test_a_gap_brings_back_nothing_that_held_only_for_a_while` and the two after it, in `tests/repair/test_lost_writes.py`. Thirteen cases failed without the fix.
