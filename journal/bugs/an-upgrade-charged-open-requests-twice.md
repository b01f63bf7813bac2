# An upgrade from before 0.4 charged open requests twice

**Found by** a reading of what the journal admitted (model-run). [The runs that showed it](an-upgrade-was-short.md#the-job-that-paid-twice) had 14 of 50 jobs pay twice, and we had said that no fix was possible.

**Cause.** Those releases kept only each account's sum, and charged before they bound an id or wrote a checkpoint. 0.4.0 called paid only what a checkpoint showed.
Our proof said that no rule is exact. It did not say that a rule must ever charge twice.

**Fix.** All that such a release left open counts as paid, in one constant, `legacy.PAID`:

| What | How it is known |
| --- | --- |
| An id that it bound, in the first day after the upgrade | Its record has no minute, and a revision of 8 or less. A later retry pays, as any does |
| A job that it accepted, even with no id bound | Its head has no minute |
| A batch that 0.3.0 accepted | Its head has no `due`. 0.3.0 charged lines as they ran. 0.3.1 charged them once they were stored, so its batches pay for the rest as before |

The count of paid tokens in old checkpoints is no longer read.

**Cost.** The rest of those requests is free, and so is a job that had only waited. Their usage leaves out `cached_tokens`. A cluster without keys charges nobody, and is unchanged.

**What is left.** A plain request whose id the old release never bound can have paid for work that it was not shown. The new release gets the same store and the same retry as if that request had never been sent. So any rule that spares it makes every new request free.

**Tests.** `tests/front/ids/test_earlier_charges.py`: five cases failed without the fix. `benchmarks.cluster.upgrade_charges` now fails if a bound id, a job or a batch pays again.
It had stopped working after a rename, which is mended. These runs had a real 0.3.1, on two crowded cores:

| Store | Seed | Requests | Paid too much | Open at the stop, and tokens that were free | Of those, bound without a checkpoint |
| --- | --- | --- | --- | --- | --- |
| `store_uri` | 10 | 56 | 0 | 8, 240 | 2, for which 0.3.1 had charged 50 |
| Three members | 3 | 29 | 0 | 8, 327 | 0 |

The account that paid 14 to 17% too much in [the last checks](../last-checks-of-0.4.0.md) was not traced itself. That it had this cause is inferred.
