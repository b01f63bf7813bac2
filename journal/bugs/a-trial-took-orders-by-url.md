# A trial took orders that were meant for the live cluster

**Found by** our own review of [the fix for `--config`](a-publish-to-a-trial-reached-the-live-cluster.md).

**How it showed.** A trial ran at a stopped coordinator's address. `shoal ban add --url` exited with 0, and the live cluster had no ban. The other way round, the settings of a trial's second coordinator changed the live cluster until that coordinator had served.

**Cause.** Only the command compared the two kinds of cluster, and only if its folder had a mark or had made the restore.

**Fix.** An order is for the live cluster unless it says `?trial`, and the front refuses one that is for the other kind. That covers scripts and older commands too.
The commands say so with `--trial`, or with a trial's settings. If the folder can't tell, they ask the store at `store_uri`. A member's folder in which only `shoal store serve` has run changes no live cluster.
A copy of the live settings in which nothing has run is taken to be live, as on an operator's laptop.

**Not changed.** A publish goes to the cluster that answers at its URL. The manual of 0.3.0 has operators publish to a trial in just that way, so no flag can be demanded. The command now says if it reached a trial.

**Tests.** `tests/store/test_trial_orders.py`.

**Cost.** With `--url`, managing a trial's keys needs `--trial`. Settings with an unused folder and an unreachable `store_uri` delay these commands by 2 to 3 s.
