# A large repair in MongoDB never ended

**Found by** a model-run review of 0.4.0.

**How it showed.** With 100 damaged records of 1 MiB and the smallest cache, MongoDB rolled the repair back each time. Backups fail until a repair succeeds.

**Cause.** One transaction copied every damaged document aside, and made every change.

**Fix.** The copies are made first, outside any transaction. Ids, answers, parts, records from the backup and plain deletes are then written one by one, since a second run still finds the rest. Only what depends on each other shares the last transaction: the ledger, the identity, and what the log of endings must change again. The report of a run that broke off is carried into the next.

**Test.** `test_more_large_records_are_repaired_in_mongodb_than_fit_one_transaction` in `tests/repair/test_lost_writes.py`.

**Failed tries.** Deleting documents with damaged keys last broke the unique index on the key's copy. They now go in the transaction that writes their key.

**What remains.** Spreading a large ledger anew, after its head is lost without a backup, is still one transaction.
