# Cached tokens kept an account's other requests out

**Found by** an independent test of the front's fixes (model-run).

**How it showed.** A key with 3,000 tokens a minute asked twelve short questions at once, on a cached prefix of 2,000 tokens. Eleven got 429.
Sent in turn, all twelve passed. Release 0.2.0 refused ten.

**Cause.** A prompt is charged in full when it is let in, and its cached part came back only at the end of the reply.

**Fix.** It comes back when the engine starts the chat. A request that finds its account overdrawn waits up to 2 s for that word.
At first it waited only for a batch's first prompt, and a second test saw three of four cached batches refused. Now it waits for all.

**Considered and dropped.** Charging only what the front guesses to be new. It takes any next turn for cached, so a burst would pass the limit.

**Tests.** `test_a_running_chats_cached_tokens_keep_no_other_request_out`, `test_a_batchs_cached_tokens_keep_no_other_request_out` and `test_a_prompt_that_stays_in_line_counts_in_full`.

**Cost.** While an overdrawn account has a prompt in line, its 429s come 2 s later. That prompt counts in full until it starts.
