# Some workers never served

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** With large receipts and `--up-mbit 0.5`, a worker hung up and redialled for ever, and so did a tab whose first sixteen passed 16 MiB. With over 4,096 stored slices it was refused for good. One
that fetched many small slices was refused for chatter. A desktop with a wireless mouse rested "on battery". Without the C kernels, `--cores` was ignored.

**Cause.** Sixteen claims of any size went ahead of the heartbeats. Nothing in a device knew the limit on its list of slices, and it sent that list twice
for each download. psutil takes any battery for the machine's. Nothing limited the threads of NumPy's BLAS.

**Fix.** At most 256 KiB of claims, or one claim, is in transit. A device waits for its renewals as long as those bytes take at 10 kB/s, and after a
large claim leaves the uplink to calls for as long as it took. Under `--up-mbit`, a claim is paid for beforehand in small steps that calls overtake.
A device holds at most 4,096 slices, and sends a long list at most at 200 KiB/s. The tab has the same fixes. Batteries whose `scope` is `Device` are ignored. BLAS gets `--cores`.

**Tests.** `tests/worker/test_core.py`, `test_downlink.py`, `test_shelf.py`, `test_manners.py` and `test_backend.py`, and
`test_large_claims_go_one_at_a_time_and_a_slow_uplink_is_not_hung_up_on` in `tests/browser/test_join_page.py`.

**What the first fix missed.** The market went on granting a device slices past those 4,096, which it would never fetch. Such a device now has no free room
(`tests/market/test_placement.py`). The claim that is cut off, below, was [mended later](a-slow-claim-was-never-paid.md).

**Cost.** Large claims take twice as long. A worker needs threadpoolctl. Nothing overtakes a WebSocket message, so on a link that is really slow calls
still wait behind one claim, and a claim that takes over 90 s is cut off by the dispatcher and tried again after a pause that doubles, up to an hour.
