# An XML reply took back tokens that had been sent, and ended its engine

**Found by** an independent test of clients' records (model-run). It came with [the tokens in doubt](small-numbers-were-changed.md), and was never released.

**How it showed.** Under `tool_choice: "none"`, Granite began `<report>`, a line break and `<tool_calls>`. The engine failed an assertion, and the one that
took over went on in another way than the reference, whose own text was spliced from two tries.

**Cause.** `<report>` may begin a call in a tag, so it was held, until the next `<` showed that it did not. Once that `<` was taken back, `<report>` looked
doubtful again, and was taken back too. Only the tokens that a reply had when its engine got it were safe from that.

**Fix.** Each take-back records how many tokens were out of doubt by then, and no later one goes below that. An engine that takes over
writes the same tries again from where it begins, so it finds the same limit.

**Tests.** `test_a_reply_is_the_tokens_that_the_model_went_on_from` in `tests/model/test_doubts.py`, where 23 of 40 draws failed before, and a row of
`test_a_reply_is_the_same_after_whichever_token_it_moves` in `tests/engine/test_doubts.py`.

**Cost.** One more search of the last tokens for each take-back.
