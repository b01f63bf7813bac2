# A ledger that is slow to copy is never backed up

Found by reading, in an independent test of the operator's tools (model-run). It is open, and was not shown on a running cluster.

**How it shows.** If the ledger takes longer to copy than a round of two minutes, `shoal store backup` fails after five
attempts, says why, and leaves no file.

**Cause.** The ledger's records agree only between two folds, and a scan is no snapshot, so the copy starts over at each fold.

**No fix yet.** No order of copying is safe across a fold: totals before runs loses credit, and runs before totals doubles it.
It needs a way to hold folds off, or a scan of revisions alone, so that only the changed records are read again.

**Tests.** `tests/open/test_slow_backup.py`.
