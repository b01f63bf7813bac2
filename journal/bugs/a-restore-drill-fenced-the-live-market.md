# A restore drill fenced the live market

Found by an independent test of the operator's tools (model-run).

**How it showed.** A backup was restored on a spare machine, which ran for 20 s. The live cluster then had no devices, until
its dispatchers restarted.

**Cause.** The backup holds the coordinators' addresses, and a restore raises the epoch. The spare's leader dialled the live
dispatchers, which took the higher epoch.

**Fix.** A restore leaves out the heartbeats, and takes every coordinator out of the stored map. They enter it again as they
beat.

**Tests.** `test_a_restored_store_has_no_address_of_the_cluster_that_it_came_from`.

**Cost.** Cells may be placed anew after a restore. A copy of a whole folder [still has the addresses](a-copied-folder-led-the-live-dispatchers.md).
