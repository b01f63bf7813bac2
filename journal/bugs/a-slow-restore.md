# A restore into three members was slow

**How it showed.** 0.2.1 restored about 470 ids a second, where 0.2.0 did about 3,000.

**Cause.** [The fence](a-forced-start-between-two-calls-of-a-restore.md) made each batch of 32 wait twice for a majority, and made each record an upsert. The first guess was the waits alone, but the time of a batch grew with its records.

These are of three members on six shared cores, with ids of 220 bytes. The load varied much, so the ranges are wide.

| Option | Ids a second | Verdict |
| --- | --- | --- |
| Upserts, 32 a batch | 89 to 1,010, in five runs | As it was |
| Upserts, 256 a batch | 333 to 1,778, in four | On starved cores one batch took 6.5 s of its 7 |
| Upserts, 1,024 a batch | Both runs failed | A batch outlasted its call |
| The fence and inserts in one `bulkWrite` of MongoDB 8, 256 a batch | 898 to 2,981, in three | Chosen. Of the timed batches, none took over 1.7 s |

**Test.** `test_a_restore_waits_for_few_writes`.
