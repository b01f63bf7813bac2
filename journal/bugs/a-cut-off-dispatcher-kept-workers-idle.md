# A cut-off coordinator's dispatcher kept workers idle

**Found by** an independent test of workers (model-run).

**How it showed.** Four of nine new workers waited for a first grant for as long as the cut lasted, while the other two coordinators served.

**Cause.** The dispatcher welcomed them without a market, and a worker that is welcomed looks no further.

**Fix.** After 15 s without a market that may decide, a dispatcher turns away devices that have no slices. Workers and tabs of 0.2.0 then try another. The first try looked only for a missing link or a stand-in, and failed when the coordinator that was cut off had led: its market ran on.

**Test.** `tests/dispatch/test_reports.py` and `tests/market/test_service.py`.

**Cost.** While no leader can be elected at all, idle devices redial about every 15 s. `Grants` has one more field, which 0.2.0 ignores.

## A volunteer that came back was still kept

A later independent test of workers (model-run) stopped nine workers, published another version, cut a coordinator off and started them again. The three that dialled it were still idle after 120 s.
The dispatcher remembered their old grants, and spared any device with a grant. But it sends no assignment for a remembered one, so those workers knew of no other dispatcher.
It now spares only a device that has a lease there, or has been assigned slices. `test_a_grant_that_is_only_remembered_keeps_no_idle_device_from_the_market` shows it.
