# A doubt never ended once a device's link had changed

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** A worker that moved from a cable to a link of 10 ms was still doubted after 6,607 punctual answers.

**Cause.** Misses were kept by the form of the call. A near device is asked for sums and proofs together, and a far one for each apart, so it never again got the form that it had missed.

**Fix.** A call for both counts as one of each, when it is missed and when it is served.

**Test.** `tests/dispatch/test_health.py`.

**Cost.** None.
