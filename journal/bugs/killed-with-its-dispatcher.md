# A worker that was killed together with its dispatcher lost work

**Found by** a review of [an earlier fix](lost-receipts.md) (model-run).

**How it showed.** Both died within a second of a result, as when `shoal up` and its workers are killed. The result had fed a token, and was never paid.

**Cause.** A receipt was written only once its dispatcher was lost, or after 10 s. No shorter wait would close the gap.

**Fix.** The worker appends each receipt, with a checksum, to a file before its result leaves (`worker/logbook.py`). The file is not synced, and is deleted once
its receipts are settled or saved. That takes seconds, and Linux waits 30 before it writes such data to a disk. The next start claims what it finds.

**Tests.** `test_a_receipt_outlasts_a_worker_that_is_killed_together_with_its_dispatcher` and the three after it in `tests/worker/test_strongbox.py`. Two older tests
there asked for an empty folder while a call was unsettled. They now ask that nothing is synced, and delete the unsynced file before they look for receipts.

**Cost.** One write to the system's cache for each call. After a kill, the last few seconds' settled calls are claimed again, which pays nothing twice.

**What is left.** A loss of power, or a killed tab, in the same second as the dispatcher's death. To close that, each result would have to wait for a sync or
for the browser's database: milliseconds at each layer of each token, and all of a volunteer's traffic written to its flash. `tests/open/test_unsettled_work.py` is expected to fail.
