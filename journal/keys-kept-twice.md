# MongoDB keeps each key twice

## The problem

A record's checksum covers its key, but only a read that finds the record can check it. MongoDB had each key once, as `_id`, and a bit that flips in a coordinator's driver or in the primary's memory is copied to every member.
The id then looked unused, and its retry was bound anew, perhaps to another seed or version. SQLite had no such gap, since its checksums are a second table of the keys.

The test that showed it changed one stored `_id`. Reading found four more ways to the same end:

- The document is sound, but the index lacks it.
- The stored record is sound, but the key of the *retry's* insert is damaged, so that insert succeeds.
- A scan passes over such a record, and so may a backup. A delete is confirmed, and a repair later brings the record back.
- Documents of releases before 0.4 had no checksum until their next write, which for an id is never.

## The options

Three members and one client shared four cores of a crowded machine. Each form began with 200,000 ids in a collection of its own, and they took turns, three times for 4 s each.
A binding is a peek and an insert of 220 bytes. The CPU is the primary's.

| Form | Bindings a second, one at a time | With 512 at a time | µs for each of those | Index bytes for each id |
| --- | --- | --- | --- | --- |
| As before | 297, 266, 277 | 11,065, 9,415, 8,642 | 35, 47, 50 | 111 |
| **A copy of the key in the document, under a unique index** | 302, 262, 262 | 9,160, 6,832, 7,073 | 64, 100, 90 | 208 |
| A second document for each id, in the same command | 288, 256, 226 | 7,486, 6,495, 5,726 | 76, 86, 126 | 221 |

The copy won. It is written at once with its record, so it serves every kind of record, also those that change or are deleted. Its unique index refuses a second insert, so a binding needs no further command.
Two documents are not written at once. Their timing was also kind to them: it left out reading the second, and deciding what one without the other means.

| Weighed, and not built | Why not |
| --- | --- |
| A hash in the place of the copy | It is smaller, but it has no order for scans, and a repair could not name the key from it |
| Look under every key that is one bit away | That is 384 lookups for each new id, and misses two flips |
| A search for damage in the background | It only shortens the time in which a retry gets a second answer |
| Derive the seed from the id | A retry after a rollout would still get another version |

## How it works

Reads, swaps and deletes ask for either field in one command. A document whose two keys differ is damaged under both names, so the call fails with the advice to repair. One that only an index lacks is served as ever.
A scan reads the same page from the second index alone, and fetches any key that the first lacked. That is also how a record looks that was inserted between the two reads, so a race raises no false alarm.
A repair takes the key that fits the checksum. If the value is damaged too, both keys count as lost.

## The cost

A binding takes about 40 µs more of the primary. At the 120 requests a second of [250,000 devices](growth.md), that is 0.005 cores (derived), since [rounds are what costs](store-cost.md), and there is no new one.
A flood of bindings is 17 to 27% slower. A scan of 200 records took 4.2 to 6.0 ms of the primary, against 4.0 to 4.9. A document has 58 bytes more.
Indexes larger than the cache were not measured. There a binding may read two pages in the place of one.

## The upgrade

The index is built before the fence goes up, since each read behind it would otherwise search the whole collection. It is sparse, so an old release can go on if the upgrade is declined. For 200,000 records it took 0.7 s.
A migration then gives each record its copy and its checksum. It changes no value and no edition, and writes only where the copy is missing, so a paused run that wakes does no harm.

| Form of the migration | Records a second, on the same cores |
| --- | --- |
| 500 updates in a command, which we had expected to be quick | 1,258, 1,319 |
| One update of a range by the server, which can't compute checksums | 3,141, 3,414 |
| **500 updates in a transaction**, which is one entry of the log | 8,148, 6,933 |

Reading them adds 50 s for each million. The transaction of a killed run holds its documents until MongoDB ends it, after 60 to 90 s by default, and the next run waits for that.

## What is left

Two copies show any damage to one of them. They can't show a key that was wrong before it was copied, a document that is deleted with both its index entries, or an insert that is confirmed and never made.
Each leaves a store that equals a sound one in which the id was never used, so no reader of the store can tell. A repair with a backup still names a deleted id.

`tests/repair/test_damaged_keys.py` flips each bit of a document, and spoils each index with MongoDB's own fail points. No bit was flipped in a running server's memory.
