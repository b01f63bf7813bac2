# A store that lost just its last writes was taken in silence

Found by reading, in an independent test of the store's fixes (model-run).

**How it showed.** A replica set that went back by under half a second was served, as when a lagging secondary behind `store_uri` is forced
to lead, or when members' disks lose their last writes. With three real coordinators whose members got back the disks of the last beat,
all three answered a used id with other content.

**Cause.** The store's mark moves twice a second, so it is no witness of what came after the last beat.

**Fix.** With any shared store, a process confirms a write only after it has raised its own count in the store, and saved that in its
folder. Writes that end together share one count. Every process compares all of its coordinator's counts with the store, and tells the others.
The same three coordinators now refuse the store until `force-start`.

Beats and deletions confirm nothing to anybody, and are not counted. A write waits at most a second for the file, so a coordinator whose disk hangs goes on.
A write is still missed if the store is swapped between it and its count, within one call's 7 s, or if the folder that counted it loses the same moment. No witness is left then.

**Tests.** `tests/store/test_tally.py`, and `tests/cluster/test_own_store.py` on real members.

**Cost.** A second write and a synced file for each write or group of writes, and a scan a second for each process. With three members on one busy machine, the median lone write
went from 11 to 33 ms, and 2,000 at once from 364 to 389 ms. Each new request makes one such write before its first token. SQLite is unchanged.
