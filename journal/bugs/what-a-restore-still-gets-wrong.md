# A drill was taken for a real restore, and a real one for a drill

Found by independent tests of the store and its fixes (model-run).

**How it showed.** Both are a coordinator that has served a restored store, and then meets the store from before the restore. Both showed on real coordinators.

| The coordinator | What happened |
| --- | --- |
| Had rehearsed in its own folder, on SQLite, while two others served | All three refused the live store until `force-start` |
| Was new, and had alone served a real restore | It refused only for itself, so the old coordinators served the old store, which lacked its ids and credit |

**Cause.** The folder knew only which coordinators had served each store. That is the same in a drill as in a real restore.

**Fix.** The folder's mark has two more facts: a digest of the store's addresses, and the beats of the store that this coordinator left. A drill can't
run at the live store's addresses, so a restore there is real. One elsewhere is a drill if the others went on with the old store for at least half as long
as this coordinator served the copy. In doubt it is real, since that stops the cluster and loses nothing. [The rules](../../docs/store.md#a-trial-of-a-restore).

**A second drill** at the same place still stopped the cluster, as an independent test (model-run) found: the first drill had become the store that the folder left. The folder now keeps
the store that it left at another place (`test_a_second_drill_in_a_live_coordinators_folder_stops_nobody_else`). A review (model-run) found that this
forgot how long the first had served, so that a real restore could pass for a drill. The beats now add up (`test_a_second_real_restore_does_not_make_the_first_pass_for_a_drill`). That two drills at different places counted as real was [mended later](two-drills-stopped-the-cluster.md).

**Tests.** In `tests/store/test_restores.py`, the coordinator that joined after a restore, and the restore in a live coordinator's folder. The earlier tests of drills gave the
copy the live store's URI, and let no other coordinator beat meanwhile. So each had a twin that made the same calls and demanded the opposite. Their drills now have an address of their own.

**Cost.** A drill in an isolated copy of the network, at the live addresses, counts as real: its folder stops all if it is later used in the live cluster. A coordinator
that was moved alone to a restored store, while others went on with the old one, refuses that only for itself. Three more fields in `last-mark`.
