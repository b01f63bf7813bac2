# The join page's total counted fresh work twice

**Who found it.** CI, which refused a whole submission for it.

**How it showed.** `test_a_call_that_the_ledger_has_is_not_counted_twice_after_a_lost_line` read 106 for 103. It had passed in our own full runs.

**Cause.** The page takes this tab's work off the ledger's answer, to learn what the identity had before. It used the last counts of the network thread, which are up to 250 ms old. Work that the ledger had, and those counts lacked, passed for earlier credit, and was then counted again. We inferred that this is what CI met: the same order of events gives the same 106.

**Fix.** Counts carry the time when they were taken. Only counts that are no older than the ledger's answer are set against it. The failing test was right, and is unchanged.

**Test.** `test_work_that_the_ledger_tells_of_before_the_network_thread_does_counts_once` fixes the order, and failed without the change.

**Cost.** The total can lag by a quarter second's work, until the ledger is next asked.
