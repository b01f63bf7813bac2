# The operator says what a restore is

Three bugs led here. A real restore passed for a trial if another coordinator's clock had been ahead, so the old store served again.
The guide deleted the store in step 1, and first checked the backup in step 3. And a restore into MongoDB's `admin` database failed, saying that the store was away.

## Trials

A real restore and a trial can leave the same counts of beats, so each [earlier](bugs/what-a-restore-still-gets-wrong.md) [rule](bugs/a-long-absence-made-a-restore-a-drill.md) only moved the mistake.
Now `--trial` declares one. A folder keeps one set, of the stores that were really replaced, and stops the others only for those. The times, pauses, places and stays are gone.

| Option | Verdict |
| --- | --- |
| Require `--trial` or `--replace` | It breaks every script, to guard against a mistake that loses nothing: a forgotten flag stops the cluster until `force-start` |
| A field `trial` in the mark | A beat of 0.2.1 rewrites the mark without fields that it does not know. So the flag is an entry in `past` |
| A folder asks only whether its last store was a trial | After a real restore and then a trial, it would let the first store serve. Hence the set |

**Folders from 0.2.1** have no declaration. Taking all their restores for real would let an old drill stop a live cluster after the upgrade. Taking none would lose a warning that 0.2.1 gave.
So a store counts as replaced if the old file shows another at its very addresses, or once the folder serves its successor under this release, as every live folder does at its upgrade.
One case is lost: a folder that served a real restore under 0.2.1, with no such record, and whose first store after the upgrade is the old one. It refuses that store, but warns nobody.

## The old store

SQLite's files and a member's folder are renamed into one draft folder, which then gets its final name. An interrupted move goes on in the same draft, so a database and its WAL stay together.
Members could have had their collection renamed, as under `store_uri`. But members that need a restore often can't start, and the operator has no password with which to drop it later.

Refusing a store that is not empty used to protect a live `store_uri` from a restore in another folder. The restore now watches the mark for 3 s, and refuses if it moves.

The first version opened the SQLite store to see whether it was empty. A byte-for-byte test showed that this deleted or applied the WAL of a damaged store, in three of its four cases.
The backup's read-only reader still deleted it in two: it kept the WAL's index in memory, and in that mode SQLite removes a WAL that it takes for empty.
A file that has a WAL and no index is now read from a temporary copy.

## Databases

The fenced write of a restore used `$merge`, which MongoDB forbids in `admin`. Refusing that name would have locked out clusters that already serve from it.
The write is now one ordered command, whose first statement fails unless the restore's claim is there. It works in `admin` and `config`.
`local`, over-long names and forbidden characters are refused at the start. So is a dot: the driver reads `shoal.trial` as `shoal`, which would have pointed a trial at the live store.

The tests are `tests/store/test_trials.py`, `test_replacing.py` and `test_histories.py`.

## Neither kind is the default

A restore without `--trial` was real, so a forgotten flag retired the live store. The command asked first, but a script gives `--yes`.
From 0.4 it needs `--trial` or `--replace`, and stops before it touches anything if it has neither or both. Making the trial the default would have turned an old script's real restore into a rehearsal that reports success.
The cost is one more word in each such script.
