# After a lost front, a batch's lines were charged again

Found by [a review of the manual's limits](../admitted.md) (model-run).

**How it showed.** A batch whose front stopped between two saves cost more than in a calm run.

**Cause.** A line was charged as it ran, and the heir ran each line that had no stored result.

**Fix.** A line enters its account's use only at the front whose write stored its result. That includes the error of a line that was cancelled or expired midway. It still counts against the limit as it runs, and a front that gives the batch up refunds that.

**Tests.** `test_a_batch_costs_no_more_for_a_lost_front` and `test_a_batchs_line_counts_once_though_it_breaks_off`.

**Cost.** Use shows a line a few seconds later. A front that is killed just after a save leaves those lines free. It also refunds nothing, so its coordinator's limit has counted the lost work, which can delay the account.
