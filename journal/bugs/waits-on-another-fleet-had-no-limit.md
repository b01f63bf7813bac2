# Waits on another fleet had no limit

**Found by** a model-run tester, in 0.4.0. One half was by reading.

**How it showed.** A followed job's stream was silent for 9.8 s when its fleet was lost. A dropped connection could have hung a request for a day.

**Cause.** Nothing ticked a stream that was passed on outside an exchange. A crossing ended only if the far steward fell silent too.

**Fix.** The router ticks those streams. The kernel probes a quiet connection, and gives it up after 15 s. A response that has begun may be silent for 30 s. A call about a job has 30 s to begin, and a reply 1,810 s.

**Test.** Those with `keep_alives` and `never_answers` in `tests/front/fleets/test_decisions.py`. The kernel's probes have no test, and no connection was really dropped.

**Cost and what is left.** A reply that waits for over half an hour with no header sent gets 503, whatever its deadline.
