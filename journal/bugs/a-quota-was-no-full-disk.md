# A worker did not take a quota for a full disk

**Found by** a review of the worker's code (model-run).

**How it showed.** A write that failed with `EDQUOT` or `ENOSPC` counted as a fault of the network. No spare slice made way, so the download failed for good.

**Cause.** The worker judged a disk only by its free space, which does not show a user's quota.

**Fix.** Both errors mean a full disk, in any step of a download.

**Tests.** `test_a_write_that_finds_no_room_means_a_full_disk` in `tests/worker/test_shelf.py`.

**Cost.** None.
