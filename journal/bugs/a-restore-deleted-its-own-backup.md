# A restore deleted a backup in the folder of its draft

**Found by** an independent test of the operator's tools (model-run), with `restore_deletes_backup_in_its_folder`. No release has it.

**How it showed.** After damage to its WAL, a store was moved to `<dir>/restoring`, and restored from there. The command deleted that only copy, and failed.

**Cause.** A restore to SQLite empties the folder of its draft, whose name an operator might well pick.

**Fix.** That folder is `restoring.shoal-draft`, with the ending that a backup's drafts have.

**Test.** `test_a_restore_keeps_a_backup_that_lies_in_a_folder_called_restoring` in `tests/store/test_undoing.py`.

**Cost.** None.
