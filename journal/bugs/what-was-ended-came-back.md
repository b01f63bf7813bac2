# What the operator had ended came back

Found by independent tests of the store and of the operator's tools (model-run).

**How it showed.** A revoked key worked after an interrupted `force-start`. A restore lifted later bans. Volunteers' keys
worked again when terms were next set. A `HEAD` request deleted the terms.

**Cause.** The command suspended the keys after the store served, and nothing recorded that this was owed. The steward
replaced its saved bans by the store's. `--off` removed only the terms. The route took every method but `GET` for a change.

**Fix.** A member notes a forced start on its disk before mongod runs, and its coordinator uses no store until the mark
records it. Any process that finds the steps owed takes them before its first read. A steward adds its saved bans to a store
with a new identity. Volunteers' keys are ended in their records before new terms are set, which also covers an `--off` given
to an earlier release.

**Tests.** The forced start in `tests/store/test_growth.py`; the setback that is killed at each step, and the bans, in
`test_mark.py`; two tests in `tests/front/accounts/test_volunteer_keys.py`. `tests/store/test_forced_starts.py` kills a real member after each of its eight steps,
from its note to the note's removal. Its mongod runs on, and another coordinator must find the key suspended wherever that serves. The members must also finish
by themselves if their next start needs no force. `shoal store replace` has no such test, since it is one change of MongoDB's configuration.

**Cost.** A ban that was lifted after the backup comes back. Setting terms after `--off` rewrites each volunteer's account. A
coordinator that was not among the forced members, and saw none of the lost beats, can serve for about a second before the
keys are suspended.
