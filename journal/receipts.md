# Receipts on disk

**The problem.** Model-run trials of 0.2.1 found three ways in which a worker lost unconfirmed credit.

- One flipped bit lost all 20 receipts of a file. A synced file was one MessagePack value, and the logbook's reader stopped at the first bad entry.
- With the room for results full, lending to a second cluster [deleted the first one's receipts](bugs/another-clusters-receipts.md).
- A receipt without its result waited for the market to grant its slices again, which might never happen. In one trial 2,983 of 4,346 were still waiting at the end.

Reading also showed that a tab left the durability of its saves to the browser, and took a failed save for a good one. It now asks for strict durability, and tries again after 2 s.

## One format

Each entry is a marker, a size, a CRC-32 and a receipt. After a bad entry the reader looks for the next marker, so a flipped bit costs 1 receipt of 20,
and a cut or garbage only those that it touches. A file has no header, since that would be one place whose damage costs everything: the folder's name says whose it is.
That name also seeds the checksum. So another device's bytes, as a file system may show after a crash, are never claimed as forgeries.

Keeping two copies, or parity, would save that one receipt too. It was not built: it doubles the writes for one call's unconfirmed credit.

The first plan was to sync the logbook's page in place, and write no second file. It was dropped before it was built. A page has two seconds of calls, mostly settled, and one deferred claim
would keep it for a day and have all of it claimed again at each start. After a failed append or sync, the receipts must be written anew anyway. So a sync still writes a new page, in the same format.

The processor time below is the range over two runs, each the best of three, on an overloaded VM. Small receipts cost more, since each is now framed by itself.

| Receipts | Release | To note one, µs | A stop, ms | A start, ms |
| --- | --- | --- | --- | --- |
| 20,000 of 0.4 kB | 0.2.1 | 5 to 6 | 26 to 35 | 37 to 52 |
| | 0.3.0 | 8 to 9 | 82 to 86 | 110 to 124 |
| 1,000 of 127 kB | 0.2.1 | 86 to 107 | 255 to 511 | 251 to 261 |
| | 0.3.0 | 94 to 137 | 228 to 290 | 206 to 301 |

The first start moves old files into pages, and deletes each only once its pages are synced. On a full disk their receipts are claimed from memory. An old file whose framing is already damaged is not mended.

## A folder for each cluster

A worker holds only the present cluster's receipts in memory. The others are on the disk alone, so the queue of foreign receipts and its rules of eviction are gone.
The price is disk: each cluster may leave its 384 MiB for 25 hours. A bound on their sum would bring eviction back.
A tab has one cluster for each address unless that is rebuilt, so it keeps its one record, in which another cluster's receipts no longer count against the room.

Loading only at the welcome would have been simpler. But a run that never reaches its cluster would not say that calls are unsettled, so a start loads the folder that changed last.
Receipts that are loaded after the ledger's total was read may be in that total, so the display does not add them to it.

## Stranded receipts

A worker asks a coordinator for the size of each missing slice, and downloads it by its hash. Where does it go, if the budget is full?

| Option | Outcome |
| --- | --- |
| On top of the budget | It breaks the owner's limit on memory |
| Only in free room | A device with a full grant has none, so it is never paid |
| **In place of granted slices, for a while** | It costs some downloads and a pause in serving, which the cluster must bear from any device |

Only the last was built. Borrowed slices leave like any spare, so their receipts get their results first. A slice that no coordinator has displaces nothing,
and is asked for ever more seldom, down to once in ten minutes.

**Tests.** `tests/worker/test_strongbox.py` has every flipped bit, random damage, files that 0.2.1 wrote, and random orders of moves, late writes, full disks and kills.
`tests/worker/test_runs.py` claims stranded receipts at a real cluster, with a budget too small for all their slices.
The script that checks for a bar after honoured tickets have ended looked for `receipts.msgpack` in its set-up. A copy that looks for pages holds.
