# A gate awaited a member that had been dropped

**Found by.** an independent test of the operator's tools (model-run).

**How it showed.** After `shoal store replace` had dropped the third member, one restart stopped the store until the other member restarted too. After a crash in a move, all three ran, and the status said "The store is not serving: None".

**Cause.** A gate awaited every member of its own settings, even one that the stored configuration had dropped. A survey knew only the obstacle that its own settings gave.

**Failed try.** The command was first changed to advise restarting both together. That did nothing for a crash.

**A fix that was undone.** If every member of the newest configuration reported the same members, nobody else was awaited. The
reasoning was that a member votes only once two disks have its addition. But one of those two can be its own.
An independent test of the fix (model-run) started one old disk beside a retired machine. The two served the old store: an id got
a second answer, and a revoked key worked. That is worse than the outage, so the rule is gone.

**Fix.** A member notes on its disk which hosts of its settings it has seen leave the configuration. It does not await such a host, if also all members of the newest configuration report that one, and its settings have two of them.
An old disk has never seen its successor dropped. If that address was dropped and later added again, one of the two disks is good, and knows it.

Each gate also reports its own obstacle, so the status always names a cause.

**Tests.** `tests/store/test_repairs.py`, and with real members `test_members_with_outdated_settings_start_without_the_one_that_they_saw_dropped` in `tests/store/test_growth.py`.

**Cost.** One small file. A member with outdated settings still waits if a disk is also empty, or if the drop was under an earlier release.

**Why that stays.** Beside an empty disk, only one disk says that the third member was dropped. If that one is old and the member was added again, the two would start without the only whole log. A drop under an earlier release looks just like the retired machine above. `tests/open/test_store.py` shows both waits.

**An independent reading (model-run)** agrees that both waits must stay. In each, the same reports can come from old disks, and starting those would lose confirmed writes.
