# A response's own output was refused as its next input

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** If words followed a call, MiniMax's kind of template refused the result, since the turn before it had no calls.

**Cause.** Each item of words began a new turn.

**Fix.** The assistant's items from an answered call up to its result are one turn.

**Tests.** `test_words_between_and_after_a_responses_calls_are_of_their_turn`.
