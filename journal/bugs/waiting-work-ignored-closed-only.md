# Waiting work reached open devices after its account was closed

**Found by** a model-run tester of 0.4.0. A job and four lines waited at an open fleet's engine. Their account was made `--closed-only`, and 15 s later a stranger's worker computed all five.

**Cause.** An attempt read its account once. A job read it again until an engine let it in, but only for a revocation. Plain chats had the same fault.

**Fix.** One watcher at each front of an open fleet goes through all attempts, of any kind, that have no token yet or lack a slice. It ends those whose account has been closed, with 404.

**Cost.** A read of the store every few seconds for each account that has such an attempt for over a second. A chat whose tokens flow finishes, since the devices have seen its prompt.

**A fault of the fix.** A model-run tester revoked the key before closing the account, and the work ran. The watcher had asked `Accounts.named`, which [now refuses a revoked key's work](a-revoked-keys-jobs-ran-later.md). It now reads `closed_only` whatever the key's state, and so does a started job that another front takes over.

**Test.** `test_closing_an_account_ends_its_work_that_waits_at_an_open_fleets_engine`.
