# One damaged record of the ledger lost confirmed credit

**Found by** a model-run reading of the journal.

**How it showed.** A damaged batch lost up to two minutes of one dispatcher's credit. A damaged run lost its pieces that were not yet added up. A damaged shard without a recent backup lost some credit from over a day ago. The repair's report named each loss.

**Cause.** Each of these was the only record of that credit.

**Fix for shards.** A fold writes each shard a second time, before it ends. So a twin lacks at most the fold under way, which the head still has, and a repair just copies it. That costs up to 128 more writes every two minutes, and doubles the shards' room. It was not measured at full size.

**Fix for the rest.** Batches, runs and the head have twins too, and each step of the ledger waits for the twin of the last.

- A dispatcher writes its batch and then the twin, and only then confirms the credit.
- A fold copies a sealed batch, the head that decides it, and each run that it has extended. Mostly the batch's twin is equal already.
- So a twin has all that was confirmed or acted on. A repair puts it in its record's place, and any fold goes on from there.
- A stale twin of a run or the head would let work count twice. So a fold replaces a damaged one, where it passes over a shard's, and a repair trusts none that a bad index may have hidden.
- A store that has lost writes also takes every batch's twin that differs from its batch. That may be the [credit that five gaps once lost](../checks-of-0.4.1.md#runs-that-failed-and-were-not-traced), which was not repeated.

| Option | Why not |
| --- | --- |
| A dispatcher keeps its pages of checked calls until the fold | It would keep over a hundred times as much, and can't tell that a repair has happened. That mends only batches |
| Two ordinary batches | Every read of the balances would decode both. That too mends only batches |
| Write two batches in turn, and confirm what both have | No more writes, but each confirmation comes a round later, and a stop needs two commits |
| Write a batch and its twin at once | The twin could get a write that the sealed batch refused. In a decided fold, those pieces would reach the run and never the totals |

**The head** was left out at first. But once an interrupted fold has extended the runs, only the head knows what the shards have yet to get.

**Cost.** A commit is two writes in turn, in place of one, and batches and runs take twice the room. Reading balances is unchanged.
`benchmarks.cluster.ledger` ran once each way on SQLite and crowded cores, with 100 writers, but only 3 commits a round of 1,000 calls. These are its last two rounds. It was not measured on MongoDB, or at full size.

| | Before | After |
| --- | --- | --- |
| CPU of a commit | 2.79 and 2.85 ms | 4.36 and 4.54 ms |
| CPU of a fold | 1.35 and 1.37 s | 1.37 and 1.53 s |
| Time of a fold | 8.3 and 9.1 s | 12.6 and 12.0 s |

**Tests.** `test_no_one_damaged_record_loses_confirmed_credit_at_any_step_of_a_fold` and the four after it, in `tests/repair/test_credit.py`. `test_any_one_record_costs_only_what_the_report_owns_up_to` now demands all credit after the loss of any one record.
