# A worker that was killed together with its dispatcher lost work

**Found by** a review of [an earlier fix](lost-receipts.md) (model-run).

**How it showed.** Both died within a second of a result, as when `shoal up` and its workers are killed. The result had fed a token, and was never paid.

**Cause.** A receipt was written only once its dispatcher was lost, or after 10 s. No shorter wait would close the gap.

**Fix.** The worker appends each receipt, with a checksum, to a file before its result leaves (`worker/receipt_log.py`). The file is not synced, and is deleted once
its receipts are settled or saved. That takes seconds, and Linux waits 30 before it writes such data to a disk. The next start claims what it finds.

**Tests.** `test_a_receipt_outlasts_a_worker_that_is_killed_together_with_its_dispatcher` and the three after it in `tests/worker/test_strongbox.py`. Two older tests
there asked for an empty folder while a call was unsettled. They now ask that nothing is synced, and delete the unsynced file before they look for receipts.

**Cost.** One write to the system's cache for each call. After a kill, the last few seconds' settled calls are claimed again, which pays nothing twice.

**What is left.** A loss of power, or a killed tab, in the same second as the dispatcher's death. To close that, each result would have to wait for a sync or
for the browser's database: milliseconds at each layer of each token, and all of a volunteer's traffic written to its flash. It is a [documented limit](../../docs/volunteering.md#limits-of-credit).

**The sync was tried, and undone.** The logbook synced each receipt before its result left. One real worker served a toy of four layers to one chat, for 10 s
at a time, three times each way in turn, on a busy VM with ext4:

| | ms a token, median | Written to the disk in those 10 s, or still to be |
| --- | --- | --- |
| As it is | 8.8, 9.2, 5.1 | 1.4, 1.5, 1.4 MB |
| Synced | 23.5, 18.3, 9.0 | 8.3, 12.4, 20.7 MB |

The time could be borne, but not the wear. Synced, the worker wrote 21 kB a token, which is 70 to 180 GB a day at those rates, and a real row adds 7 kB to each receipt.
That would wear out volunteers' flash, to save a second of unconfirmed credit in a double fault.

**The dispatcher now syncs instead,** [before each token is released](work-that-fed-a-token-went-unpaid.md). The loss is only of work that it had not checked.
