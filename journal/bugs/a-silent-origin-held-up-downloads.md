# A silent origin or proxy held up each download, or all for good

**Found by** an independent test of the clients (model-run).

**How it showed.** One request for a tunnel that a proxy never answered left a worker at "downloading 0%" for good. Behind a firewall that drops packets,
each slice took a worker 11 s and a tab 30 s.

**Cause.** aiohttp applies no socket timeout to a proxy's answer. And each slice began at the origin again, though that had just been silent.

**Fix.** A connection has 6 s in all, which leaves a front time before the market sees a stall. A deed's has 10 s. After a silent origin, the next 32 downloads begin
at a front. A tab gives the origin 6 s for its first bytes, if it knows a front.

**Tests.** `test_a_silent_origin_is_waited_for_once_and_not_for_each_slice` in `tests/worker/test_shelf.py` and in `tests/browser/test_join_page.py`.

**Cost.** An origin that was silent for a moment moves up to 32 of a device's downloads to the fronts.
