# Lending to another cluster deleted the first one's receipts

**Found by** an independent test of the command line (model-run).

**How it showed.** A worker's cluster went down, and Ctrl-C said that a run within a day would claim the unsettled calls. The volunteer lent
to another cluster with the same folder, and came back a minute later. Nothing was claimed, and 7,744 credit was never paid.
A tab did the same if another cluster answered at its address.

**Cause.** A cluster takes another's tickets for forgeries, so a device forgot at each welcome the receipts that named another cluster.

**Fix.** It sets them aside, stores them with the rest, and claims them when their own cluster welcomes it. They share the room that receipts
had, and are dropped after 25 hours, or one by one when a new call's receipt would not fit. A stop does not wait for them or count them.
A tab stores them in a field of their own, which earlier releases pass over.

**The fix pinned slices.** A slice stays while its receipts' results would be too large, and nothing settles another cluster's. So after a long outage, a worker that moved served nothing, in 3 of 3 runs of an independent test (model-run).
Now only this cluster's receipts can keep a slice, and another's results give way to this one's. The tests are `test_but_not_for_another_clusters_receipts` and `test_another_clusters_results_make_room_for_this_ones`.

A third test (model-run) then lost 3,938 of 5,060 such receipts to one short chat: each slice that left had overdrawn the room for results, and the first call repaid that with receipts.
Another cluster's receipts now get results only while there is room (`test_a_move_gives_another_clusters_receipts_only_the_results_that_have_room`). The rest can be claimed only if the worker gets their slices again.
In a rerun, 44 of 4,346 gave way, and 2,983 were still waiting for their slices when it ended.

**Tests.** `test_they_wait_for_their_cluster_while_the_worker_lends_to_another` and the test after it in `tests/worker/test_strongbox.py`, and
`test_a_receipt_waits_for_its_cluster_while_the_tab_lends_to_another` in `tests/browser/test_join_page.py`.

**Cost.** The receipts of a cluster that was rebuilt take memory and disk for a day, within the same bounds.

**In 0.3.0** clusters no longer share a room, and a worker fetches missing slices: see [Receipts on disk](../receipts.md).
