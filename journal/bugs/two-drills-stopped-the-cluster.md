# Two drills at different places stopped the cluster

**Found by** a review of [an earlier fix](what-a-restore-still-gets-wrong.md) (model-run). Drawn histories found a second bug.

**How it showed.** A real coordinator rehearsed a restore in its own folder on SQLite, and then on a member of its own, while another served. When it returned, both refused the live store.

The second showed in the test alone. A backup from before a forced start was restored from a folder that had not seen that start. When the forced store came back, a coordinator
that had served both refused it only for itself, so others could serve it without the restored store's writes.

**Cause.** A folder remembered only the last store that it had left at another place. And it took a store's own word for which ones that succeeded.

**Fix.** A folder keeps each store that it has served, with its place and beats, and the rules are applied to all those after the one that it meets. All that it has seen count as past.
`src/shoal/store/mark.py` now states its invariants.

**Tests.** `tests/store/test_histories.py` draws histories of writes, backups, restores, forced starts and old disks for three coordinators, and works out from the history alone who must be refused.
It failed on the old rules, and on each of five slips made in the new ones. `tests/store/test_restores.py` has the two drills, and a `last-mark` of the earlier layout.

**Cost.** `last-mark` has a new field, which grows by one entry for each restore or forced start. `fd5caab` passes over it, and then takes a drill for real. Its own `left` is [still read](a-drill-across-an-upgrade.md).
That a long absence made a real restore pass for a drill was [mended later](a-long-absence-made-a-restore-a-drill.md).
