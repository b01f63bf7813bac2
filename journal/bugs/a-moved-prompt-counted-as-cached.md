# A prompt that moved counted as cached

**Found by** an independent test (model-run), which once saw a new prompt reported as all cached, and a reading of the front.

**How it showed.** If a chat moved to its mirror while its prompt was being read, `cached_tokens` held all that the first engine had read. The account paid for none of that.
On three coordinators, a new prompt of 8,000 tokens whose engine was killed had 2,528 cached. After the fix it had none.

**Cause.** Until the first token, the front took the latest engine's word on what was cached. A mirror's cache has the chat's own work.

**Fix.** The front keeps the least that any engine has said.

**Test.** `test_a_prompt_that_moves_before_its_first_token_does_not_count_as_cached`.

**Cost.** If the second engine has a prefix from another chat that the first lacked, that is not counted as cached.
