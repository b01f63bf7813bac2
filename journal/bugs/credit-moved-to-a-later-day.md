# Credit moved to a later day

**Found by** an independent test of the core (model-run).

**How it showed.** Work of 1 March was listed under 2 March after midnight, or under 5 March if the cluster was stopped until then. Totals were right.

**Cause.** A batch had no day, so it was dated when it was folded or read.

**Fix.** A writer puts the day in its batch, and opens another when the day changes. A fold takes one day, the earliest first, and readers count in the same order.

**Test.** `tests/ledger/test_races.py`. An older test there dated credit by the folder's argument, and now moves the clock.

**Cost.** A batch has one more field, which 0.2.0 ignores. Batches of 0.2.0 are dated as before. Work that waits for the store over midnight counts on the day of its commit.
