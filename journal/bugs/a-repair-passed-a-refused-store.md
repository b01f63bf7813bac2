# A repair found no damage in a store that its coordinator refused

**Found by** a model-run builder of the black-box check.

**How it showed.** A lone coordinator was killed, and `store.sqlite-*` removed. The repair said that the store had no damage. The next command said that it had gone back in time.

**Cause.** The count of confirmed writes went with the WAL. The repair asked only that count and the backup, and not the folder's copy of the identity.

**Fix.** An SQLite store that is behind that copy counts as having lost writes. So the repair asks, fills it from the backup, and gives it a new identity.

**Test.** `test_a_store_that_only_its_folder_knows_to_lack_writes_is_repaired` in `tests/repair/test_lost_writes.py`.
