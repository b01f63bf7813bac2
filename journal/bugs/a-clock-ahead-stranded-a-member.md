# A clock that was a year ahead stranded a member

Found by an independent review of the store (model-run).

**How it showed.** The primary's clock read 400 days ahead for 15 s. The store never became whole again.

**Cause.** MongoDB stamps its log by the clock, and by default refuses any time over a year past its own.

**Fix.** Members run without that limit. Only holders of the cluster's secret can advance the time.

**Tests.** `test_a_log_whose_time_is_over_a_year_ahead_is_taken_by_all`.

**Cost.** The log's times stay ahead until the clock reaches them. Shoal uses only their order.
