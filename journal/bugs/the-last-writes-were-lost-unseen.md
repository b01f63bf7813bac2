# A store that lost just its last writes was taken in silence

Found by reading, in an independent test of the store's fixes (model-run).

**How it showed.** A replica set behind `store_uri` that went back by under half a second, as when a lagging secondary is forced
to lead, was served. A retry could get a second answer.

**Cause.** The store's mark moves twice a second, so it is no witness of what came after the last beat.

**Fix.** Under `store_uri`, a process confirms a write only after it has raised its own count in the store, and saved that in its
folder. Writes that end together share one count. Every process compares all of its coordinator's counts with the store, and tells the others.

A write is still missed if the store is swapped between it and its count, within one call's 7 s. Members keep no counts: their gate holds
against one bad disk, and the counts would slow every cluster for a case that takes two. `tests/open/test_unseen_setbacks.py` shows that case.

**Tests.** `tests/store/test_tally.py`, and `tests/cluster/test_own_store.py` on real members.

**Cost.** Under `store_uri` alone: a second write and a synced file for each write or group of writes, and a scan a second for each process. The time was not measured.
