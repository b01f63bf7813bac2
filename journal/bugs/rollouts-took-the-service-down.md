# Rollouts and staging took the service down

**Found by** an independent test of publishing (model-run).

**How it showed.** The switch to a staged version, and an early rollback, served before the fleet held them, and most chats failed. When the slice store died in a rollout, 11 of 12 phones deleted their serving slice.
Staging halved a thin fleet's speed and took its newcomers, and giving a staged version up rolled it out.

**Cause.** The market took the last version of the map for the wanted one, and the leader asked it about readiness before telling it the news.
Only one of the ways to grant a slice asked what the serving version could spare. A stalled download stopped counting as supply, so its slot took the next holder.

**Fix.** The leader tells the market which version is wanted, and which have no chats. `Market.carries` vouches only for the wanted version, unstaged, once the books have been redone.
`market/sparing.py` has the one rule, which free room, trades, emigration and `Cover` all ask. Two proven devices that stall close a slot to holders of serving slices, until a download of it ends well.
A staged version gets only what would not be missed at the highest recent load, and gives it back when the load rises. `rollout_wait` names a file whose downloads stand still.

**What the seeded test added.** After the first version of the fix, it failed on five of twelve seeds. Two changes followed together. A new leader has measured no load yet, and would take a busy fleet for idle,
so it now spares nothing and switches to nothing for two seconds. And the test was too strict in one point: a replaced version that still has chats may take holders, up to its reserve of three.

**Tests.** `tests/market/test_sparing.py`, and `tests/steward/test_random_publishing.py`, which drives the real leader's round.
One older test had one-slice newcomers to a busy fleet download a staged version, which is the bug. They now have room for two slices, and its assertions are unchanged.

**A failed try.** Keeping three holders of every serving slice left a fleet of four devices nothing to stage on. A device that keeps other serving slices may still give one, down to the reserve.

**Not taken.** A victim every few minutes, as a probe, would strip a small fleet in a long outage. So the stalled devices are the probes.

**Cost.** Devices that began to download before the stall was noticed have lost their slice until the store is back, and those can be most of a small fleet:
in the finder's run, 3 of 12 phones kept the serving slice, and no chat failed in its last 15 s, in which 60 ended.
If the only two devices that fetch a new slice both have faults of their own, and no device has room to spare, the rollout waits until they leave or are banned.
