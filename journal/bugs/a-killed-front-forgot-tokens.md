# A killed front forgot the tokens of its unfinished replies

Found by [a review of the manual's limits](../admitted.md) (model-run).

**How it showed.** A retry went on from its checkpoint, and nobody paid for the tokens before that.

**Cause.** A reply's tokens entered its account's use only at its end.

**Fix.** They enter it as soon as a stored checkpoint has them.

**Tried and undone.** Counting each token at once made retries pay again for those after the checkpoint. After a lone coordinator was killed, four replies of 2,200 tokens in all cost 2,440, and exactly 2,200 without the change.

**Test.** `test_tokens_are_in_an_accounts_use_before_their_reply_ends`.

**Cost.** One addition for each running reply at each checkpoint. What no checkpoint had is free unless a retry has it computed again: about the last 2 s. To count those too, a front would have to tell the store or the other fronts of every token before it counts it. `tests/open/test_ids.py` shows it.

**An independent reading (model-run)** agrees that counting at once would charge retries twice, which is worse. A fix is possible, at the price of a message before each token, and was not built.
