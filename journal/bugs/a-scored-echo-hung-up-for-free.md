# A scored echo that hung up paid for almost none of its prompt

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** An `echo` with `logprobs` that hung up early paid for 2 of its 100 tokens.

**Cause.** Its prompt comes back among its tokens, and was charged only as those arrived. A retry pays for none that its engine has sent before.

**Fix.** It is paid for as any prompt is: whole, when its engine starts it, less what is cached and free.

**Test.** `test_a_scored_echo_that_hangs_up_pays_for_its_prompt_all_the_same`.

**Cost.** Such a request pays for its whole prompt though it hangs up.
