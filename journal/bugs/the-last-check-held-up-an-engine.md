# The last check of a value held up an engine

**Found by** an independent test of tools (model-run), after revision 6. Its script was lost. Called directly, the check took 1 s for 30,000 numbers with a step.

**Cause.** It worked a step out anew for each number. Long divisions and patterns of keys were not counted as work. After a wrong draft, all earlier calls were checked again.

**Fix.** Each step is worked out once, all work counts toward the limit, and a value that has passed is remembered. That list now takes 0.24 s, and the slowest value that was tried again 0.3 s.

**Test.** `tests/model/test_last_check.py`.

**What is left.** The check still runs in the engine's thread, for up to 150,000 steps a value.
