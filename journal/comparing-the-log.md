# Comparing the log of endings in constant memory

**The problem.** Each steward compares its copy of [the log](log-of-endings.md) with the store's, daily. It held a hash of each entry of each side in two sets. A month at ten deletes a second is 26 million entries.

**Options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| A digest for each range, and sets only for ranges that differ | Either side may hold an entry twice, which changes a sum and cancels in an exclusive or. The folder is filed by expiry and the store by position, so each group of differing ranges costs a whole pass. An empty folder would need over a hundred |
| Sorted arrays of hashes | 8 bytes an entry, but not constant |
| A Bloom filter | A false hit hides a lost entry |
| The same two sets, in temporary SQLite tables with 16 MiB of cache each | Chosen. It is exact, reads the store once whatever differs, and needs no disk below a million entries. The files have no names, so a kill leaves nothing |

**Figures.** One comparison of equal sides, with pages of 20 entries in SQLite. One run each, on four cores of a shared machine. Memory is the growth of the peak resident size.

| Entries | Sets: MB | s | Tables: MB | s |
| --- | --- | --- | --- | --- |
| 200,000 | 43 | 2.6 | 11 | 4.3 |
| 2,000,000 | 337 | 31 | 40 | 66, 67 |
| 6,000,000 | Not run | | 41 | 259 |

The files took 62 MB for two million entries. Sorting each lot, and inserting only what is new, then brought 67 s to 60.

**Cost.** It takes twice the CPU. For 26 million entries that is about 20 minutes of one core a day, and 800 MB of temporary files. Both are derived. Memory still grows with the number of keys, bans and moved ids, as the store's own lists do.

**Wrong guesses.** The sets were thought to need 10 GB for that month. By the second row it is 4.4 GB.
And the first try failed its test, since a scan of 32 full pages was itself 8,000 entries. Scans now go by entries.
