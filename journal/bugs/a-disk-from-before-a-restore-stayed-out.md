# A disk from before a restore never caught up

**Found by** a rerun of all earlier testers' cases, with `old_disk_from_before_restore`. Release 0.3.0 does not have it.

**How it showed.** One of three members came back with its disk from before a restore, and waited for the operator. When a second member restarted, the store stayed down with two good disks.

**Cause.** 0.3.0 let the replica set that was founded later win, which [destroyed live data](the-store-picked-a-winner.md). Our fix made every member wait that met another store, even where a restore had recorded which store it replaced.

**Fix.** When their replica sets differ, members report their stores' marks. A stopped member reads its own from its log, since MongoDB shows nothing else on a spare port. So a disk from 0.2.1 or 0.3.0 needs no note.
A member moves its data to `store/set-aside*`, and goes on as an empty one, only if all of these hold:

- Every other member that holds a store has one whose mark names this member's as replaced. Those members commit writes, or none is missing.
- That store is no trial, and no coordinator doubts it.
- A coordinator has served it. Until then the manual lets the operator undo the restore.
- This member's folder was not moved back from `replaced*`.

The same goes for a member that still runs, such as a VM that resumes from a snapshot.

**Not taken.** Letting two of three disks start would also start two disks of a trial against the live one.

**Tests.** `tests/store/test_replaced_disks.py` has the gate's decisions, and real members that meet the old disk both while they run and at a standstill.

**Cost.** A stopped member starts `mongod` once more when stores differ. A usual start is unchanged.

**A gap in the first fix.** An independent test of the store (model-run) found, with `refused_disk_never_gives_way`, that the disk stayed out if coordinators had refused its store before the restore. The member found no mark, for two reasons. A repeated doubt leaves the value unchanged, so the newest entry for the mark held none. And a refused store gets no beats, so retrying clients pushed the mark out of the 20,000 entries that were searched, in 132 s.
A member now skips entries that keep the value, and searches its whole log. That may take 120 s if it is stopped, or 3 s a tick if it runs, and only while stores differ. `test_a_member_finds_the_mark_of_a_store_that_was_refused` has both causes.

**Still open.** A store from before 0.2.1 has no mark, and a restore can't name a store that neither its backup nor its folder knew. A store that runs unserved for 2 GiB of log loses its mark from there, and a member that still runs misses a mark that takes over 3 s to find, until it restarts. Such a disk waits for the operator (`tests/open/test_store.py`).

**An independent reading (model-run)** agrees that such a disk must wait. Without a mark that names it, the gate can't tell it from the only live disk beside two of another store. That does not cover a mark that has left the log, since the disk still has it.
A note of the mark beside the data would mend that. It was not built: it is one more copy, and one that lagged could make the only live disk give way.
