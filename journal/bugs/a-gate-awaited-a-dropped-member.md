# A gate awaited a member that had been dropped

**Found by.** an independent test of the operator's tools (model-run).

**How it showed.** After `shoal store replace` had dropped the third member, one restart stopped the store until the other member restarted too. After a crash in a move, all three ran, and the status said "The store is not serving: None".

**Cause.** A gate awaited every member of its own settings, even one that the stored configuration had dropped. A survey knew only the obstacle that its own settings gave.

**Failed try.** The command was first changed to advise restarting both together. That did nothing for a crash.

**Fix.** If every member of the newest configuration reports the same members, nobody else is awaited. A member can vote only after two disks have its addition, and at most one disk is bad. A member that has moved then goes by its name at every gate, since plans use names. Each gate also reports its own obstacle.

**Tests.** `tests/store/test_repairs.py`.
