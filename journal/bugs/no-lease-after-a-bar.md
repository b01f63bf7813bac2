# A device got no leases after its bar ended

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** Eight or nine of ten sole holders still waited for a lease 72 s after their bars had ended.

**Cause.** A bar travels as a duration, so it ends a little later at a dispatcher than at the market. A grant that came in between leased nothing, and nothing looked again.

**Fix.** The dispatcher's rounds notice that a bar has ended, and lease what is granted.

**Test.** `tests/dispatch/test_reports.py`.

**Cost.** None. The leases come within a heartbeat.
