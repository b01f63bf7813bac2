# A scored prompt's cached prefix was charged again

**Found by** independent tests of the API and of the engine (model-run).

**How it showed.** Four scored prompts that shared 1,500 tokens reported one cached token each, and were charged 6,005 tokens for 1,507.

**Cause.** A scored prompt goes to the engine as one token, with the rest dictated. Engine and front both capped the cached tokens at that one.
For the same reason it was charged one token in advance, so any number passed the limit together.

**Fix.** The cap and the advance count the dictated tokens too.

**Tests.** `test_a_scored_prompts_cached_tokens_are_told` and `test_a_scored_prompt_is_charged_at_once_and_its_cached_part_is_free`.

**Cost.** None.
