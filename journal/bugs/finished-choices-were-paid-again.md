# A retry computed and paid for its finished choices again

Found by an independent test of clients' records (model-run).

**How it showed.** A completion with 12 prompts got 504, and its coordinator was restarted. The retry showed 2,772 tokens, and both together cost 4,135.

**Cause.** A choice's checkpoint went when it ended, but the answer is stored only when all have.

**Fix.** It stays until the answer is safe. It leaves out the last token, since earlier releases expect no whole reply in one.

**Test.** `test_a_retry_neither_computes_nor_pays_for_a_choice_that_had_ended`.

**Cost.** A front's record of checkpoints is larger while requests with many choices run. An engine that has lost the chat reads its tokens again, as a prompt.
