# A retry was charged for its whole chat again

**Found by** an independent test of clients (model-run).

**How it showed.** A chat of 2,100 tokens, which two retries joined halfway, was listed as 5,814, and its account then got 429.

**Cause.** Each attempt paid for the prompt and for all the tokens that it got. A front could not tell a replayed token from a new one.

**Fix.** The engine marks a token that another attempt has had, and a start whose prompt another pays for.

**Tests.** `test_of_several_attempts_one_is_to_pay_for_each_token` and `test_an_attempt_pays_for_nothing_that_another_does`.

**Cost.** `Token` and `Started` gain a field, which older fronts ignore. A retry at a mirror still pays again for the tokens since its checkpoint.
