# The emulator was busier than the busy dispatcher

**Found by** the first run of the suite on a machine with eight cores. `test_a_busy_dispatcher[compact]` waited 90 s in vain for the status to name the dispatcher.

**Cause.** The test's, and the status was right: the dispatcher was 43% busy. One process emulated all 64 devices. In a repeat with priority over other work it took 74% of a core, and the dispatcher 58%. That run passed only after 47 s.

**Fix.** Four processes emulate the devices. The scenario, the sentence that is wanted and the time limit are as before. The case then passed in 19 s.
