# A second restore served nothing

Found by an independent test of the operator's tools (model-run). It was never released.

**How it showed.** After a publish, a restore of the wrong backup and then of the right one, the store wanted the retired model. Every chat got 503.

**Cause.** [A restore keeps a later publish](a-restore-undid-later-orders.md) only from a folder whose store had the backup's identity. Each restore and forced start begins another.

**Fix.** A folder also counts if its store succeeds the backup's, or if the backup has no identity, unless it is a store that began empty. Serials don't order the states of two stores,
so the folder's model must be on its disk, and it wins if the backup's is not.

**Tests.** `test_a_restore_keeps_the_model_of_a_store_that_succeeded_the_backups` in `tests/store/test_restores.py`.

**Cost.** A folder in which an older backup was rehearsed keeps that rehearsal's model, where it would have served none. Publish the right one, as before.
