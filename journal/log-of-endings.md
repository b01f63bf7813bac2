# One log of all that was ended

## The problem

A restore or a forced start takes the store back in time. Up to 0.3.1, five kinds of file in a coordinator's folder brought back what must not be undone: `bans`, `order-*`, `terms-ended`, `keys-ended` and `endings/*`.
Each was added for one bug, with its own rule for merging. Independent tests (model-run) and a reading of the manual found three more holes:

- A revocation had no file. After a restore, `shoal store reinstate --all` revived a revoked key.
- A delete was noted only by the coordinator that confirmed it. With that folder lost, a restore brought the file back.
- Bans merged by union, so a folder that had missed a lift brought the ban back.

They have two causes: nothing ordered the acts, and not every folder had them. A sixth kind of file would have mended neither.

## The design

The code is in `src/shoal/cluster/endings/`, and the steward's part in `steward/copier.py`.

**Order.** An entry's *stamp* is its position in the log. Positions in a store begin at `(begun + 1) × 2³²`, where `begun` is the mark's, which rises with each restore and forced start.
So an act after a restore outranks all that the restore lost, even before the folder that has those turns up. An entry that a folder brings back gets a new position, and keeps its stamp.

**Effects.** The list of bans remembers each entry's last stamp, and an account remembers the stamp since which it has its key. So entries can be applied in any order, any number of times, and beside live orders.

**In the store** the log is a head of up to 16 entries, changed by compare-and-swap, and the pages that it has been before. Appends that wait together in one front go together.

**In a folder** it is lines with a checksum each, filed by the day on which they expire. Most compaction is therefore deleting a file.
At each start, after each new store, and daily, a steward compares both sides whole. That mends damage on either side, and needs no saved cursor that could be wrong.

**Confirming.** Deletes and cancels [go straight to the stewards](deletes-past-the-head.md). For all else, the front appends, and asks its steward, which copies and asks the others. A user's act needs two folders, and an order all that answer within 2 s.
If no steward has it, the front writes it to its own folder. If that fails too, the answer is 503.
A delete is saved before it takes effect, since its retry would get 404. An order takes effect first, since a ban must work on a full disk.

**Trials.** An entry says whether it was made in a trial, and then counts in no live store, whichever folder brings it.

## Options

None of these was built. They fell on paper.

| Option | Why not |
| --- | --- |
| Order by the clock | A wrong clock would undo a lift. `begun` uses the clock too, but is raised above every mark that the restore knows |
| One record for each entry, at consecutive keys | The store can't scan backwards, so each new front would read the whole log to find its end |
| A counter, and then a record | A writer that dies between the two leaves a gap, and readers can't tell that from a slow writer |
| End a key by its hash | Revoke after restoring one backup, and then restore another: its key has another hash, and works. A volunteer could also ask for a new key |
| Work out the bans from the log alone | A folder's replay races with a live lift, unless every order reads the whole log |
| Confirm after the front's own folder, and let stewards poll | For half a second, one lost folder loses a confirmed delete |
| Wait for that poll | A delete would take up to half a second |
| Refuse a delete unless two folders have it | With one of two coordinators down, nobody could delete. A folder that is down is already the one that is old |
| SQLite for the folder's copy | One bad page can cost many entries, and a writer on a hung disk would hold its lock |

## Wrong guesses

- I first meant to skip, after a restore, every entry that the store's own log has. But a backup is no snapshot, and a delete is logged before it happens, so a backup can have an entry without its effect.
- I first named pages by their position alone. A backup can hold pages that are later than its head, and the restored head then goes on in another way. Their names now include a hash.
- My first test of "two folders" passed with one, because the second was always quick enough. It now holds each disk until the test lets it go.

## What it costs

Deleting 100 small files through real coordinators, all on the same four cores of a shared machine. Each cell has two runs, in alternating order. The machine was busier in the second.

| Coordinators | Clients | Median in 0.3.1, ms | Now, ms | Deletes a second in 0.3.1 | Now |
| --- | --- | --- | --- | --- | --- |
| One | 1 | 10, 11 | 15, 13 | 99, 94 | 65, 70 |
| One | 16 | 65, 65 | 66, 66 | 245, 241 | 223, 214 |
| Three members | 1 | 49, 89 | 75, 96 | 20, 11 | 13, 10 |
| Three members | 16 | 192, 255 | 350, 448 | 78, 59 | 43, 30 |

So three busy coordinators on four cores delete about half as fast. [That was mended](deletes-past-the-head.md).

With 200,000 deletes in SQLite, in pages of 16:

| | |
| --- | --- |
| An entry in the store, and in a folder | 285 and 228 bytes, where it had a file of its own |
| Comparing both sides | 3 s, and 73 MB |
| Applying them to a restored store | 12 s |

Each coordinator now keeps and applies all entries, and not only its own.

## What remains

- All stewards append to one record. That was tried only with three coordinators.
- Stewards that meet a restored store at the same moment may each give it the same lost entries. The copies are harmless, and go when they expire.
- A folder's damaged line is lost if the store has lost that entry too, and no other folder has it.
- If a restore knows no later mark than its backup's, and its clock is behind the last restore's, a lost entry can end a new key. [Bans hold](bugs/a-slow-clock-let-a-lost-lift-outrank-a-ban.md).
- Keys that were rotated before 0.4 left no trace. Revoked keys and bans did, so the first comparison gives those entries, with stamps below all others.

## Tests

`tests/store/endings/test_entries.py` plays 200 random histories without I/O. `test_copies.py` plays 12 with stores and folders, losing one folder before each restore, and tears and damages a file at every byte and bit.
Some of these, or of `tests/store/test_orders.py`, fail with each of these changes: bans ignore stamps; stamps ignore `begun`; a trial's entries count; lost entries are not given back; keys are not ended; a torn line runs into the next; one folder is enough.
