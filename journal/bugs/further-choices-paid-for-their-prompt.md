# Further choices paid for part of their prompt again

An independent test of clients' records (model-run) gave the lead.

**How it showed.** With `n` = 3 and no fault, the account paid 2 to 12 tokens more than the reply showed.

**Cause.** A reply's usage counts a prompt once, but each choice paid for whatever its engine had not cached.

**Fix.** Only a prompt's first choice pays for it. An `echo` with `logprobs` is as before, since each choice [stores its own scores](cached-echoes-filled-the-store.md).

**Test.** `test_the_choices_of_a_prompt_pay_for_it_once`.

**Cost.** What further choices read again is free: the prompt's end, or all of it at another engine.
