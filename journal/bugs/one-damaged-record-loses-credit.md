# One damaged record of the ledger loses confirmed credit

**Open.** A model-run reading of the journal listed it. No fix has been built yet.

**How it shows.** A damaged batch loses up to two minutes of one dispatcher's credit. A damaged run loses its pieces that were not yet added up. A damaged shard without a recent backup loses some credit from over a day ago. The repair's report names each loss.

**Cause.** Each of these is the only record of that credit.

**Weighed, by reading.**

| Fix | What stands in its way |
| --- | --- |
| A dispatcher keeps its pages of checked calls until the fold | It drops a page once the store has it, about every second. It would keep over a hundred times as much, and can't tell that a repair has happened. That mends only batches |
| Write each batch twice | No piece counts twice, so this is safe. It doubles every dispatcher's writes and the fold's reads, which needs a run at full size. It too mends only batches |
| Write each shard twice | One more write for each shard and fold. A repair would take the twin if its serial is the head's. This is the cheapest, and covers the largest loss |

**Test.** `test_no_one_damaged_record_loses_confirmed_credit` in `tests/open/test_store.py` is expected to fail.
