# A folder from a restore drill stopped the whole cluster

Found by an independent test of the store's fixes (model-run). It was never released.

**How it showed.** A spare host rehearsed a restore, lost its `store.sqlite`, and was later added as a fourth coordinator.
All four then refused the healthy store, also after the fourth was stopped. Only `force-start` ended that.

**Cause.** The spare's `last-mark` named the live store as one that it had succeeded, and any coordinator with such a mark
wrote its doubt into the store.

**Fix.** A coordinator doubts the store for all only if its mark has its own beats and, where the identities differ, the store
has some of them too. Otherwise it refuses for itself, and says to empty the folder.

**Tests.** In `tests/store/test_mark.py`, the drill, the clone, and the coordinator that missed a restore.

**Cost.** If a store from before a restore is put back, a coordinator that joined after the restore did not warn the others,
and a drill in a live coordinator's own folder still stopped all. Both were [mended later](what-a-restore-still-gets-wrong.md).
