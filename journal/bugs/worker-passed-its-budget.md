# A worker took up to twice its budget in memory

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** After a refused claim, a worker with a budget of 406 MB peaked 809 MB above an empty one. In a move between slices of 705 MB, one with 1 GB took 1,484 MB.

**Cause.** A recheck loaded every slice again while connections and receipts still held the old copies. In a move, receipts held the old slice until their fates came.

**Fix.** A recheck hashes each slice where it lies, and its file as a stream. Receipts hold no slices. Before a slice goes, receipts that lack their results
get them, and the download waits for that. If those results could pass 128 MiB, it waits until enough of them are claimed. A load that was cancelled ends before the next begins. The first case now peaks at 420 MB, with its receipts.
In a rollout between slices of 202 MB under load, workers with 262 MB peaked 216 MB above an empty one. The tab had neither fault.

**Tests.** `test_a_recheck_loads_no_slice_a_second_time_and_finds_damage_in_memory` and `test_a_slice_that_a_receipt_needs_goes_last_and_leaves_only_the_result`
in `tests/worker/test_shelf.py`. The second replaces one that required only the order of eviction.

**Cost.** A recheck hashes twice as much. A slice that is damaged only in memory is downloaded again.
