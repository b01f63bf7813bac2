# Drills on both sides of an upgrade stopped the cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A coordinator rehearsed a restore in its own folder under `fd5caab`, was upgraded, rehearsed again, and returned. The two that had served all along refused the live store until `force-start`.

**Cause.** [An earlier fix](two-drills-stopped-the-cluster.md) dropped `fd5caab`'s note of the live store when the folder met its next one. Without that, a drill counts as real.

**Fix.** The note becomes the folder's first stays.

**Test.** `test_such_a_folder_takes_what_it_kept_into_its_next_store` in `tests/store/test_restores.py`.

**Cost.** None. The other way is not mended: `fd5caab` takes a drill under this build for real, and the changelog says so.
