# A quick retry at another front paid for its prompt again

Found by the author of [an earlier fix](a-lost-engine-charged-a-prompt-again.md) (model-run).

**How it showed.** A retry at another front and engine, within about 3 s of the first attempt's start, paid for the prompt too.

**Cause.** Only a stored checkpoint said what was paid for.

**Fix.** A front also tells the others at once, when a chat starts and when it stops. The news goes by two engines, since it matters most when one is lost.

**Test.** `test_a_quick_retry_at_another_front_and_engine_pays_nothing_again`.

**Cost.** Up to four small messages to each front for each chat, and its key in their memory for a minute. A front that is cut off from both engines still learns it only from the checkpoint.
