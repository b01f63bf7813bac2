# A ledger that was slow to copy was never backed up

Found by reading, in an independent test of the operator's tools (model-run). It was not shown on a running cluster.

**How it showed.** If the ledger took longer to copy than a round of two minutes, `shoal store backup` failed after five attempts.

**Cause.** The ledger's records agree only between two folds, and a scan is no snapshot, so the copy started over at each fold.

**Fix.** From its second attempt on, a backup writes a request to wait, every 2 s. The folder deletes that and leaves out the
round's fold, so a backup that is killed costs one fold. The head is still compared, so the copy is right also if a fold goes on.

**Tests.** `test_a_ledger_that_takes_rounds_to_copy_is_backed_up_and_then_folded`.

**Cost.** One read a round. Batches pile up during a long backup, and balances are slower to read until the next fold.
