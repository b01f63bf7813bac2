# After a restore, a rotated key failed its account's jobs

Found by a reading of the log of endings before its release, and shown on the real programs (model-run).

**How it showed.** An account had a waiting batch. The operator made a backup, rotated the key, and restored the backup. Both lines of the batch failed. In 0.3.1 both completed.

**Cause.** A rotation and a revocation made the same entry, and a restored account was left without a key. That is how a revoked account looks, whose waiting jobs must fail. A forced start, a repair and a volunteer's new key did the same.

**Fix.** The entry says whether another key followed. If so, the account gets a hash that no key has. So its old key is refused, it is listed as revoked, and its jobs go on. A revocation still wins, in any order.
Leaving the old key suspended would also have kept the jobs, but `reinstate --all` would then revive it.

**Test.** `test_only_a_revocation_ends_an_accounts_jobs_after_a_restore`.
