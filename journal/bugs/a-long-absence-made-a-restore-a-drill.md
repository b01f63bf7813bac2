# A coordinator that was long away took a real restore for a drill

**Found by** a reading of [an earlier fix](two-drills-stopped-the-cluster.md) (model-run), and shown on three real coordinators.

**How it showed.** One coordinator was stopped while two served on. Those were then stopped, and the first restored their backup elsewhere, served it and made an API key.
When their store came back, it refused that only for itself. The two served it, without the key.

**Cause.** A restore elsewhere is a drill if the others went on with the old store meanwhile. All their beats since this coordinator left counted for that, also those from before the restore.

**Fix.** The mark has the time of each coordinator's last beat, and up to four of its pauses. A folder notes when it first served each store. Beats that must be older than that no longer count.

**Tests.** In `tests/store/test_restores.py`, what others served while a coordinator was away. The model in `tests/store/test_histories.py` had the same mistake, and now counts only later beats.

**Cost.** The mark grows by 20 to 120 bytes or so for each coordinator. Clocks now matter in this one judgement. If all the others' are behind by more than about half of a drill's length, it counts as real,
and stops the cluster until `force-start`.

**Left open,** until [trials were declared](../declared-restores.md). The old mistake remains if another's clock was ahead by more than the outage and half of the restored store's service.
A count alone can't tell the two cases apart. It also remains while a coordinator of `fd5caab` serves the old store, since its beats drop the times.
