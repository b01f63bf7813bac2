# Replies with `logprobs` froze the engine that took them over

**Found by** a model-run tester. It was new in 0.4.0.

**How it showed.** With Qwen3's vocabulary and 200 such replies, one killed engine made the front give up on healthy engines eight more times. Seven replies ended in 422 `engines_lost`.

**Cause.** Sampling had moved to the event loop. A reply that is made again brings 32 rows of logits, at about 3 ms each, and a batch could have 1,024. Fronts wait 0.8 s.

**Fix.** One turn samples from `turn_logits` logits, which is 14 rows of that vocabulary, and finishes the pass that it is at. Other passes wait for the next turn as if their orders were still out, so a pass that is abandoned meanwhile needs no new rule.
The bound counts logits and not seconds, so that runs in virtual time stay repeatable. A limit on the rows of a batch would not have done, since a shared trunk returns several batches at once.

**Tests.** `test_a_large_batch_is_sampled_over_many_turns_and_stays_exact`. In the tester's case, the front now gave up only the killed engine, and none of 200 replies failed.

**Cost.** None below that bound. Beyond it, one more turn of the loop for each slice.
