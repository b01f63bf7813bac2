# Choices that had ended counted as chats

**Found by** an independent test of the API (model-run).

**How it showed.** With 4 of 16 choices still running, the account's next request got 429 `too_many_chats`.

**Cause.** A request gave its lanes back only when it ended.

**Fix.** Each lane is given back when it has no more choices to run.

**Test.** `test_a_choice_that_has_ended_counts_as_no_chat`.

**Cost.** None.
