# An old backup took the secret of a trial

Found by an independent test of the store's fixes (model-run). It was never released.

**How it showed.** A reinstalled host ran once under a fresh secret. The operator put the right secret back and restored a
backup of 0.2.0, which was refused as made under another cluster's secret.

**Cause.** Such a backup names no secret, so the restore took that of the folder's last mark.

**Fix.** It takes none from a store that began empty, since the backup is older than that store.

**Tests.** `test_a_backup_from_before_marks_takes_no_secret_from_a_store_that_began_empty`.

**Cost.** None.
