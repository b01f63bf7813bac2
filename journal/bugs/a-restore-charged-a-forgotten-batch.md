# A restore charged for a batch that it had forgotten

**Found by** a model-run tester, with `restore_charges_lost_batch`.

**How it showed.** After a crash and a restore a batch got 404, yet its account paid 12,498 tokens for it. The retry paid again.

**Cause.** A batch's reading is its whole sum for the day. It went to the front's file and its keeper like any other, and those outlast a restore.

**Fix.** Those copies are gone. The batch's own record has the sum, and whichever front runs the batch counts it from there, and makes sure of it before the batch ends. A front also forgets such sums when the store fails a write, since it may come back by a forced start.

**Not taken.** Asking whether the store still has the batch would charge twice for one that the backup has half done, if its lines run again on another day.

**Test.** `test_a_batch_that_the_store_has_forgotten_is_not_charged` in `tests/front/accounts/test_usage.py`. The model in `test_histories.py` runs a batch to [its real end](an-outage-hid-a-running-batchs-use.md).

**Cost.** After a kill or an outage, an open batch's use shows only once it runs again.
