# A short reply got a final 400 for its length

**Found by** an independent test of the engine (model-run).

**How it showed.** Replies of some 40 tokens without `max_tokens` ended with `context_length_exceeded` when the largest engine was lost, or
on a retry while the engine loaded.

**Cause.** The default length, cut to the largest engine, was treated as a need. An engine that was loading was left out of the largest
context.

**Fix.** Such a reply needs room only for its next token, is cut to each engine that it runs on, and moves on when it reaches that. A front
remembers what an engine held before its restart, and refuses nothing for memory while an engine has yet to say.

**Test.** The three tests after `test_a_reply_of_the_default_length_is_never_cut_short_by_memory` in `tests/front/engines/test_long_prompts.py`.

**Cost.** While an engine loads, a request that fits no other waits or gets 429 before it gets its 400. An explicit `max_tokens` that fits
no engine left in the map still gets 400.
