# A dead front's waiting prompts stayed on their account's limit

**Found by** a model-run tester. A front was killed while a prompt waited in an engine's line. The retry counted again, so `Retry-After` was 260 s, against 79 s after a hang-up.

**Cause.** A waiting prompt counts against the limit in full, as a deposit. That was added to the counts that outlast a front, and only its own attempt could give it back.

**Fix.** Deposits are in the counts that end with their front. The debt is the sum of both, so nothing else changes.

**A wrong first idea** was to keep deposits apart, and add them only at the check. A prompt that waits for minutes would then not be paid off meanwhile, and its account would wait longer than before.

**Test.** `test_a_dead_fronts_deposit_is_given_back`.
