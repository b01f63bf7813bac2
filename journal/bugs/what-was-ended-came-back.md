# What was ended came back with a restore or a forced start

Independent tests of the store and of untried leads (model-run) found these in 0.3.0. The lost move was admitted in this journal.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Deleted jobs and files returned, and ran on volunteers. A moved id was free for whoever had its old secret | Only the store knew | The front notes each in `<dir>/endings` before it confirms it, and fails if it can't. A restore, and a steward that meets a new store, repeat the notes |
| A shared store lost a confirmed delete unseen | No delete was tallied | Those of jobs and files are |
| A new disk was restored under a stolen secret, and forged tickets earned | Only the lost folder knew of the rotation | The store notes replaced secrets beside replaced admin keys, and a restore refuses a file that the backup names |
| A forced start revived an admin key | A process never wrote a note twice | It writes all again when the store's identity changes |
| New terms in a stopgap store revived ended keys | The time of their end was written only with the next terms | It is written at the end too |

`tests/store/test_endings.py` has a test of each.

## Costs and what is left

A delete costs an fsync and a small file, which stays for 30 days past the job's expiry. Only the confirming coordinator has it. If that one returns late, a deleted job may run until then.
Bans, terms and keys still have their own mechanisms; we had no time to move them onto these notes.

Cancels are not noted. Writing a batch's cancelled head over a restored one could list results that the store lacks, or undo its end, and a steward can't open heads. `tests/open/test_store.py` has what is still open.
