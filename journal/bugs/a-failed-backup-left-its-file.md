# A backup failed, and left its file

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `shoal store backup` into a write-only folder said "cannot write" and exited 2, but the whole file was there.

**Cause.** The folder is synced after the file has its name, and every error of that counted as a failure.

**Fix.** A folder that can't be opened or synced is passed over, as for Shoal's other files. After any other error the file is removed.

**Test.** `test_a_backup_whose_folder_is_not_synced_leaves_its_file_only_if_it_says_so` in `tests/store/test_backup.py`.

**Cost.** In such a folder, a loss of power just afterwards can take the backup's name with it.
