# A repair brought back use and jobs that a restore had forgotten

**Found by** a model-run tester, with `repair_with_pre_restore_backup_charges_twice` and `repair_revives_forgotten_batch`. Both came with the fix in [a repair ignored a newer backup](a-repair-ignored-a-newer-backup.md).

**How it showed.** The operator restored an earlier backup, and clients retried what that had lost. After a crash the operator repaired with the later backup. Five ids then cost 162 tokens in place of 81, and one `Idempotency-Key` had two batches, which both ran.

**Cause.** A backup from another history gave every absent record but the ledger's. But a record may be absent because a restore dropped it, and its retry lives under another key.

**Fix.** Such a backup gives no page or total of use, no job and no queue entry. Ids, answers, files and accounts still come, since none of them is paid for or run.

**Test.** `test_a_backup_from_before_a_restore_brings_back_no_use_and_no_job` in `tests/repair/test_lost_writes.py`.

**Cost.** An identity does not say whether a restore or only a repair lies between two histories. So use and jobs that vanish unnamed don't come from a backup older than either. The manual asks for a new backup after each repair.
