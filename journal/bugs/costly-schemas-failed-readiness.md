# Costly schemas made a healthy front fail `/readyz`

**Found by** an independent test of this release's [watch on threads](health-that-was-not-true.md) (model-run). No release had it.

**How it showed.** On two cores, one client kept eight schemas open that each used up their 4 s of processor. `/readyz` failed 80 times of 110,
though every other chat was served.

**Cause.** Any job of 15 s was taken for a hang. But a grammar's thread waits for a process of low priority, whose limits count only processor time.

**Fix.** Those threads are excused for as long as a healthy one can wait: ten tries of 30 s.

**Test.** `test_a_front_whose_parsers_are_slow_has_no_hung_thread`.

**Cost.** A grammar's thread that does hang is noticed five minutes later. It is one of 32.
