# Echoes of a cached prompt filled the store

Found by a review of [the fix for bare echoes](free-echoes-filled-the-store.md) (model-run).

**How it showed.** With `max_tokens` 1, the echo of a cached prompt of 80 kB cost two tokens, and was stored for a day.

**Cause.** Only the limit on tokens bounds what an account stores, and cached tokens are free.

**Fix.** An echo pays for its whole prompt, as a bare one already did. Scoring many endings of one prompt is honest use, so with `logprobs` the cached tokens stay free within a second allowance, at the rate of the account's limit. The choice is made when the engine starts the chat, so a retry pays for no prompt again.
Rebuilding the echo from a retry's request was rejected: a prompt of token ids needs a version that may have retired, and scores can't be rebuilt.

**Tests.** `test_a_cached_prompts_echo_stores_no_more_than_is_paid_for` and `test_scored_echoes_of_a_cached_prompt_are_free_only_so_far`.

**Cost.** Such echoes pay for tokens that their usage shows as cached. The second allowance is kept by each front, and is full again after a restart.
