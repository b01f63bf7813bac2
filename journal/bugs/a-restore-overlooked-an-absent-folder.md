# A restore did not wait for a coordinator that was away at the backup

**Found by** a model-run tester, with `restore_overlooks_absent_folder`.

**How it showed.** One of two coordinators was down during the backup. After the other's disk and the store were lost, a revoked key got 200 and a deleted file was served, until the first one started.

**Cause.** The wait took its names from the fleets' states, and a leader drops whoever is absent from those.

**Fix.** A new identity also awaits every coordinator that has counted a beat in any identity that it succeeds: the backup's, the folder's copy, and that of a store which was set aside. Forced starts and repairs get that too.

**Test.** `test_it_waits_for_a_coordinator_that_the_leader_had_dropped` in `tests/store/endings/test_awaited.py`.

**Cost.** A coordinator that was retired since the last restore is awaited too. The commands name it, and `shoal store stop-waiting` ends that.

**What remains.** If a coordinator first served after the backup, and the store and all other folders are lost, nothing knows its name (`tests/open/test_store.py`).
The settings' `store_members` might. But a member need not be a coordinator, so the wait for one that is none would never end.
