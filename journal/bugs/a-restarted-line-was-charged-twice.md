# A line that started again was charged for both runs

Found by an independent test of clients' records (model-run).

**How it showed.** Across a publish, four lines that showed 3,212 tokens cost 5,949.

**Cause.** Each attempt at a line has its own id, and all their bills were counted.

**Fix.** Only the last counts. The others are refunded.

**Test.** `test_a_line_that_starts_again_counts_once`.

**Cost.** None.
