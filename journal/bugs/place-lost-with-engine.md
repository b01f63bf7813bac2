# A prompt lost its place in line with its engine

**Found by** an independent test under faults (model-run).

**How it showed.** Of 48 long prompts, one of the first finished last after an engine was killed.

**Cause.** The front told the next engine how long a chat had waited only if it was still at the door, and not if it was being read.

**Fix.** It tells that for every chat that an engine has taken.

**Test.** `test_a_prompt_that_was_being_read_keeps_its_place_when_its_engine_is_lost`.

**Cost.** None.
