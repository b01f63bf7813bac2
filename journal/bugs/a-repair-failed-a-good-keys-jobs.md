# A repair failed the jobs of an account that had once been revoked

**Found by** a model-run tester, with `repair_fails_jobs_of_good_key`.

**How it showed.** An account's key was revoked, and it got a new one. Its record was then damaged and repaired, and all five waiting lines of the new key's batch failed for good.

**Cause.** The repaired record is older than the log of endings, so the old revocation applied again. The later key's entry left a revoked account revoked, since it could not tell which came first.

**Fix.** `revoked_below` tells, and both the record and the entries have it. A new key's entry that knows of every revocation so far lets the account's jobs go on. A revocation that such an entry has passed leaves that so. No key works by this, and the revoked keys' jobs still fail.

**Not taken.** Applying only an account's last entry. Folders bring theirs in any order, so none knows which is last.

**What is left.** Entries of 0.4.0 lack that number. If that release made both the revocation and the new key, such a repair still fails the account's waiting jobs.

**Test.** `test_in_any_order_the_log_ends_the_jobs_of_revoked_keys_and_no_others` in `tests/store/endings/test_accounts.py`. What is left is in `tests/open/test_store.py`.

**What the fix broke.** A model-run tester revoked an account after its repair, and then restored. Its jobs ran and were charged, since the repaired record knew no stamp of its key, and so the revocation seemed older than that key. A revocation now ends every key up to the log's last stamp. The test is `test_a_revocation_after_a_repair_ends_the_jobs_of_every_earlier_key`.
