# A waiting prompt was charged twice after a killed front

Found by an independent test of clients' records (model-run).

**How it showed.** A job of 913 tokens waited in an engine's line, and its front was killed. It cost 1,816.

**Cause.** A prompt entered its account's use when it was let in, but only its start is noted as paid.

**Fix.** It enters the use at its start. It still counts against the limit on tokens at once.

**Test.** `test_a_prompt_is_in_its_accounts_use_only_once_it_has_started`.

**Cost.** None.
