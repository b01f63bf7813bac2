# An unbriefed child left a traceback

**Found by** a model-run fault run, `carriers` in `tests/checks/test_local.py`, on five crowded cores.

**How it showed.** A coordinator's log had one bare traceback, and no role had been started again for it. The run's record was lost, so its text is not known. A second run passed, which explains nothing.

**Likely cause.** That run kills dispatchers while they start children. A child whose dispatcher dies before sending its settings fails to decode them, and prints such a traceback. This was reproduced alone. A child that was left at three later moments ended quietly.

**Fix.** It ends quietly then too.

**Test.** `tests/dispatch/test_carriers.py`.

**Not traced.** The same run had one 429 that no fault explained, about 40 s after the last, while other tests shared its cores.
