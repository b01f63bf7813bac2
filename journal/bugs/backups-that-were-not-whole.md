# Backups and copies that were not whole

Found by an independent test of the store (model-run).

**How it showed.** A backup of a half-restored store exited 0, and restored with no credit. A copy of a cleanly stopped
`store.sqlite` lacked the last writes. A backup that failed for lack of room left its drafts, and the disk full.

**Cause.** The commands opened the store without the guard that the roles have. No role closed its connection, so SQLite
never made its last checkpoint. The draft went through a WAL, and nothing removed it.

**Fix.** The commands use the guard. A file that holds the mark of a restore, or no record, is refused. The supervisor makes
a checkpoint after the roles have stopped. A draft has no journal, is removed on failure, and is cleared by the next backup
in that folder if its writer was killed. A restore goes on only with a file of the same digest. A backup falls back to small
pages if a large one times out.

**Tests.** `tests/store/test_backup.py`; the restore and the backup that are stopped at each step in `test_mark.py`; and the
stopped store's file in `tests/cluster/test_operations.py`.

**Cost.** A restore reads its file up to three more times. A restore that 0.2.0 began must be begun again. A copy of the main
file alone, made after a crash, is still an older snapshot, and restores as one.

## A backup's name might not have outlasted a loss of power

**Found by** reading (model-run). No loss of power was tried. A draft was renamed, and its folder was not synced. Once that was mended, a folder that the backup
had made for itself still was not synced into its parent.

**Fix.** The draft is synced before its rename, and its folder after. New folders are made with `durable.make_folder`.

**Test.** `test_a_backup_and_then_its_name_and_new_folders_outlast_a_loss_of_power` in `tests/store/test_backup.py`. It fails without either step.

**Cost.** One sync for each new folder.
