# Repairing a damaged store

## The problem

An independent test (model-run) flipped one bit in an old request id's record in SQLite. The checksum caught it, and only that id failed. But every backup now failed too, and the error advised a restore.
The restore cut credit from 2,532 pieces to 212, and a later id got a second answer. One bad record had cost all sound ones since the backup.

With `shoal store repair`, the same run keeps all 2,532 and the first answer, with or without a backup.

## The options

| Option | Why, or why not |
| --- | --- |
| Let a backup skip damaged records | A missing id looks unused, a missing run lets claims count twice, and a missing revocation revives a key. Each kind needs its own stand-in. And the restore would still suspend every key |
| Take the backup's copy of each damaged record | Most records change. An older copy of a job's head undoes a cancel, and an older run pays twice |
| Correct one flipped bit from the CRC-32 | Larger damage would be "corrected" wrongly with a chance of 8n in 2^32 for n bytes, which is 0.2% for a megabyte (derived). It is used only for MongoDB's keys, which are short |
| Read the file through SQL, and skip errors | SQLite stops at the first bad page. A lost root hides every row, and a bad header hides the file. Its `.recover` is not in Python's module |
| **Read the pages, and decide by kind of record** | Chosen. The first four were weighed and not built |

## Finding what is sound

`repair/pages.py` walks the B-trees itself, in about 120 lines, and trusts nothing that it parses. Three trees name each key: the rows, their index and the checksums.
A row counts if its checksum matches. A row that no tree leads to any more is found by a scan of all pages, and counts only if a live checksum matches it, so nothing deleted returns.
One tree alone can't name a lost record, unless the other has a hole there. Where all three have holes, the repair says that it can't name the loss, and asks.

In `tests/repair/test_salvage.py`, no flipped bit costs more than one record, a bit in any copy of a key costs none, and a lost page costs only the rows on it.
That test found two faults in the first version:

- One bit in a page's type byte cost all 19 of its rows. The scan now also tries pages whose type is one bit off, and ignores their count of cells.
- In a truncated file, a long value had lost both its last pages and its checksum, and came out short as if it were sound. A short payload is now a hole. A row without a checksum must also have a plausible revision, which is stored after the value.

MongoDB had no checksums of ours. WiredTiger's cover the disk, and a member that fails them copies everything from the others. But a bit that flips in the primary's memory is copied to all.
My first plan was to call a document damaged if its value did not decode. That needs a decoder for every kind and every old format, and misses most flips. So documents now carry the same CRC as in SQLite.

## What replaces a damaged record

A backup's copy is the very write that was damaged if it matches the stored checksum, which covers the revision. That holds for any kind and any backup.
An equal revision alone would not do: a flipped low bit of the revision can make it the previous one.

All else is by kind (`repair/kinds.py`), and uses an older copy only from the same identity and format of the store, since an id may be bound anew after a restore.
A repair keeps the store's identity, and so suspends no other key. If it loses a record that the log of endings has changed, it gives the store a new identity, and each folder then repeats its log.

The ledger was the hard part (`repair/credit.py`):

- **A shard** is the most of three sums that can only be too low: its past days, the runs of the last day, and the backup's totals plus the pieces that the runs have gained since. The last is exact with a backup from the last day.
- **A run** lists what is already counted. So a lost one is replaced by one that has every piece of every device. Raising the floor past it would have cost every older run too.
- **The head** has the salt that chooses each device's shard. Without a backup, all devices are spread anew.
- **A batch** that a fold under way has planned for cancels that fold, unless a shard has it already.

`tests/repair/test_credit.py` loses each record in turn, 120 random sets of them, and each record after each step of a killed fold. It then claims all work again, and no total exceeds the work done.

## Kills

SQLite's repair builds a draft, and writes its report last. While the damaged file is in place, a second run begins again, since a coordinator may have written to it. Once it has been moved, no coordinator starts, and a second run finishes the move.
In MongoDB, the changes that depend on each other [are one transaction](bugs/a-large-repair-in-mongodb-never-ended.md), the last.

## The cost

A store of 500,000 ids (186 MB) took 57 s and 390 MB of memory to repair, in one run on four cores that tests shared. The coordinator is stopped meanwhile.
A checksum takes 1 µs for 200 bytes and 0.6 ms for a MiB, on each read and write of MongoDB, and adds 14 to 18 bytes to each document.

## What is left

- MongoDB had each key once, so a damaged one made its id look unused until a repair. It now [has each twice](keys-kept-twice.md).
- A shard without a recent backup may lack credit, though the report names its devices. A lost run or batch loses minutes of credit.
- Spreading devices anew rewrites all their days, which may be too much for one transaction in a large and old ledger. A backup avoids that, since it has the salt.

## A run with three members

One run (model-run) damaged an id, the bans, the leader, the head of the log of endings, and the ledger's head and clock in a real replica set. The id got 410 and the ban held, but credit fell from 576 to 0.
With neither head nor runs, the repair had put the floor at the wall clock, past every batch. That is safe for a ledger that may have forgotten runs, but this one had never folded. The tests had only asked that nothing count twice.
A ledger without shards now keeps its floor at 0.
