# Another cluster's backup from 0.2.0 replaced a store that could not be read

**Found by.** the fixer of the same bug for readable stores, who left this case open.

**How it showed.** `restore` over a damaged SQLite file, and `set-aside` on a member, took the backup without a word.

**Cause.** Such a backup names no cluster, so its ledger's salt was compared with the present store's. Neither of these stores can be asked.

**Fix.** Each steward notes the ledgers that it has served in `known-ledgers`. A folder from an earlier release has no such note, so there the backup must share a coordinator's name and address with the saved map.

**Cost.** In such a folder, the cluster's own backup is refused if every address has changed since. The refusal says how to go on.

**Tests.** `tests/store/test_undoing.py`.
