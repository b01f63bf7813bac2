# A doubt never ended once a device's link had changed

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** A worker that moved from a cable to a link of 10 ms was still doubted after 6,607 punctual answers.

**Cause.** Misses were kept by the form of the call. A near device is asked for sums and proofs together, and a far one for each apart, so it never again got the form that it had missed.

**Fix.** A call for both counts as one of each, when it is missed and when it is served.

**Test.** `tests/dispatch/test_health.py`.

**Cost.** None.

## Nor did that of a slow device without slices

A later independent test of workers (model-run) connected one while its round trips took 1.2 s, published another version, and mended the link. After 240 s it was still idle.
A device is measured only on slices that it holds, and the market gives none to one that is slow. When such a device is pardoned, the dispatcher now forgets its probes, as a new connection would.
So a device that is still slow may download one more grant for each version. `test_a_slow_device_that_is_left_without_slices_is_measured_anew_on_the_next` shows it.
