# A retry with `logprobs` paid again for the tokens that it repeated

Found by an independent test of jobs (model-run).

**How it showed.** After a hang-up and a lost engine, a reply of 1,101 tokens cost 1,321.

**Cause.** Such a reply is computed again from its start, so its checkpoint had no tokens. Nothing else said how many were paid for.

**Fix.** A checkpoint has that count. So these tokens also enter the account's use at each checkpoint, as others do.

**Test.** `test_a_scored_retry_pays_for_no_token_again`.

**Cost.** One number in each checkpoint. Earlier releases pass over it.
