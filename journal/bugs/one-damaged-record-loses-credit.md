# One damaged record of the ledger loses confirmed credit

**Found by** a model-run reading of the journal. It is mended for shards, and **open** for batches and runs.

**How it shows.** A damaged batch loses up to two minutes of one dispatcher's credit. A damaged run loses its pieces that were not yet added up. A damaged shard without a recent backup lost some credit from over a day ago. The repair's report names each loss.

**Cause.** Each of these was the only record of that credit.

**Fix for shards.** A fold writes each shard a second time, before it ends. So a twin lacks at most the fold under way, which the head still has, and a repair just copies it. That costs up to 128 more writes every two minutes, and doubles the shards' room. It was not measured at full size.

**Weighed for the rest, by reading, and not built.**

| Fix | What stands in its way |
| --- | --- |
| A dispatcher keeps its pages of checked calls until the fold | It drops a page once the store has it, about every second. It would keep over a hundred times as much, and can't tell that a repair has happened. That mends only batches |
| Write each batch twice | No piece counts twice, so this is safe. It doubles every dispatcher's writes and the fold's reads, which needs a run at full size. It too mends only batches |

**Tests.** `test_any_one_record_costs_only_what_the_report_owns_up_to` in `tests/repair/test_credit.py` now demands all credit after the loss of a shard. `test_no_one_damaged_record_loses_confirmed_credit` in `tests/open/test_store.py` is expected to fail.
