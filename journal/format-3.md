# Keeping 0.4.0 off an upgraded store

**The problem.** 0.4.1 changes some replies, and the messages between coordinators. So it must not serve beside 0.4.0, and the store's format rises from 2 to 3.
[The first fence](one-release-at-a-time.md) renamed the table, and its page foresaw that each later format would do so again.

| Option | Verdict |
| --- | --- |
| No new format, and upgrades one coordinator at a time | Every changed message and stored field would need an argument about 0.4.0. That gave 13 of 0.3.1's known issues |
| Rename `records2` to `records3`, behind a second view | Not built. It repeats MongoDB's gap between two commands, and the fence that can't come down. Repairs, backups and members would each need three names of the table |
| **Raise only the format that the identity names** | Chosen. 0.4.0 looks at that each second, at its folder's note at each start, and derives its passwords from its own format |

The rename was needed only because releases before 0.4 look at nothing. What it would add now is the case of a 0.4.0 that sleeps through the upgrade:

- With SQLite, it holds the folder's lock, so the upgrade refuses. With members, its password is wrong.
- Under `store_uri`, a paused process wakes with its trust in the store lapsed. It looks before an insert, and holds back the answer of any other call.
- A suspended machine, whose monotonic clock stood still, trusts the store for up to one more second. By reading, it then still gives no second answer: it refuses to compute an id of a later revision than its own, and an id that it binds is an ordinary one of revision 9. This was not run.

**What follows.** The old release can serve until the very last step. So a killed run's backup may be stale, and each run looks and backs up anew, where a run from before 0.4 goes on from its note.
A migration to format 3 must leave the store fit for 0.4.0. A later one that can't will need the rename after all.

**Two things that the rise would have broken.**

- A repair that had lost the identity took any fenced store for this release's, and so skipped the upgrade's look at jobs and its backup. It now goes by the folder's note.
- `shoal up` never overwrites the settings that it keeps for going back. A folder that came from 0.3.1 would have got those of 0.3.1 after a declined upgrade from 0.4.0. The file's name now has the format.

**Tests.** `tests/upgrade/test_from_fenced.py`, and `tests/upgrade/test_resume.py` with the fixtures `6431cd46-*`, which 0.4.0 itself recorded.
