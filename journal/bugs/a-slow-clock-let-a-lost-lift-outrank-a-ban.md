# After a restore under a slow clock, a lost lift outranked a new ban

**Found by** a model-run reading of the log of endings. It stood in [that design's](../log-of-endings.md) list of what remains.

**How it showed.** Only in a test. A second restore knew nothing of the first, and its clock was behind. A ban in it was lifted once a folder of the first joined. If that folder had lost its `last-mark`, no later ban of that subject took effect either.

**Cause.** Stamps begin at the restore's time, unless it knows of a later identity.

**Not taken.** Ordering by the count of restores does not help: neither knows of the other, so both have the same count.

**Fix.** A folder may bring a stamp that is not below the store's next one, when it greets the store or forces its start. The store's own bans then get a stamp above that, and the log's head jumps past it.

**A second folder.** The bans' new stamp was just above the first folder's last. Another folder with more of the lost store's entries could so still lift them, and the head had already jumped. They now get the stamp at which the head goes on, which is above all of that store's.

**Tests.** `tests/store/endings/test_orders_of_acts.py`. Its first test plays random orders of rotations, revocations, volunteers' keys, blanks and deletes with backups, restores, forced starts and repairs, under wrong clocks and with one folder lost each time. It passed 200 seeds once, and keeps 20.

**What remains.** A lost rotation or revocation still ends a key that was made in between, which is the safe side. The next rotation lasts. A lost ban likewise outranks a lift from in between. `tests/open/test_store.py` shows the first.
Keys could be stamped anew as bans are. But a stamp does not say whether a key is from this store or from its backup, and a wrong guess would revive a revoked key.
