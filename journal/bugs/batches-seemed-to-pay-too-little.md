# Batches seemed to pay too little after cuts of the store (no bug)

**Found by** [a model-run tester](../checks-of-0.4.1.md#runs-that-failed-and-were-not-traced). With cuts of the store, 3 of 87 batches showed no `cached_tokens`, and paid 16 tokens less than their usage. Two other runs fell short by 3 and 16 tokens in all.

**Cause.** A reply that ends while the store is away leaves `cached_tokens` out, and what it found cached is still free. [The manual](../../docs/api.md) says both, and did under 0.4.0. So a check that reads a missing field as 0 finds a shortfall of that line's cached tokens.

**Repeated** on a real coordinator with two fronts and SQLite, whose writers' lock was held for 1 to 9 s at a time. Each batch had one line and its own account. An earlier request had left 16 tokens of its prompt in the cache, or 3.

| Run | Batches | Showed what was cached, and paid for the rest | Left the field out, and paid for the rest | Any other charge |
| --- | --- | --- | --- | --- |
| No cuts | 100 | 100 | 0 | 0 |
| Cuts | 100 | 99 | 1 | 0 |
| More cuts, longer replies | 150 | 142 | 8 | 0 |

**What this does not show.** The prompts were chosen to give the tester's two numbers. The two runs that had only a sum left no record here, so this fits them, but does not prove their cause.

Nothing was changed.
