# A retry found its own work cached

**Found by** a record of about 800 requests on three coordinators under faults, compared with each account's use (model-run).

**How it showed.** No account paid twice. But the replies of one showed 1,456 cached tokens, of which 10 had been free. So nobody could check a bill against the replies.
And another account had a whole prompt of 150 tokens for nothing. We did not trace that one, but a request that gets 503 while its id is bound does just that: an engine has read its prompt, and no page has it.

**Cause.** The [new charges](../charges.md) took from engines all memory of earlier attempts. So an engine told a retry that its prompt was cached, though the same request had put it there.
The page puts the price right if it has the first attempt. It does not reach the reply in time, and can't have an attempt that was never bound.

**Fix.** An engine tells each start of a request what its first start there found cached. That is one number in the request's sequence, and goes with it. The store still decides who pays.

**What is left.** A retry at another engine, before any checkpoint, shows what that engine found. The account pays for the first start. To show that, each retry's end would have to wait for the first front's reading, which may never come.
Two other ways fell on paper. Leaving `cached_tokens` out of every such retry hides a figure that is mostly right. Charging what the stored answer shows would let a retry at a cold engine raise the price.

**Tests.** `test_a_retry_is_not_told_that_its_own_earlier_work_was_cached` in `tests/engine/test_admission.py` failed without the fix. The rest is in `tests/open/test_charges.py`.

**Cost.** None.
