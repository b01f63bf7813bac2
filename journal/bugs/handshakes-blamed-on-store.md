# A herd of TLS handshakes was blamed on the store

**Found by** the black-box check, on the first run of its herd: 2,000 streams at one of three coordinators within 3 s.

**How it showed.** A healthy MongoDB store was said to be away: to 296 of 2,000 requests on a cluster with no other load.

**Cause.** A handshake costs a front 3 ms here, and it does 16 to a turn of its loop, so the turns were long for as long as handshakes waited.
The first requests waited for their key's look-up, which needs many turns. Their 5 s for the store ran out. Only a queue of the store's own calls, or a
pause of half a second, was known to be the front's own delay.

Also, all the handshakes that a herd's addresses had paid for stood in one queue, and a bystander's stood behind them.

**Fix.** The turns in which a crowd comes through the port or leaves the line do not count against the store. Waiting handshakes also
make the line let in fewer, as waiting requests do.
Afterwards two herds of 2,000 got no `store_away`.

**Tried and failed.** A fixed two handshakes to a turn ended the false errors, but then half of the herd was late.
Leaving the crowded time out only until the store first failed the call was not enough: the driver's own 7 s ran out too.
Nor was counting only the port's turns: 226 of a herd then got `store_away` while it left the line.

**Tests.** The two `test_nor_is_the_time_in_which…` in `tests/front/test_herds.py`, `test_another_addresss_handshake_passes_a_herds`, and `python -m checks local --faults surges`.

**The fix hid a store that was away.** One crowded turn began the 5 s anew, so 32 connections every 2 s kept a request waiting for good, as an independent test (model-run) found.
Such a turn now excuses only its own half second (`test_a_crowd_now_and_then_does_not_hide_that_the_store_is_away`).
Two bursts a second still hide it (`tests/open/test_steady_crowds.py`). Excusing only the time that such turns take has not been tried.

**Cost.** If the store is away while a herd comes in, requests hear it up to 5 s after the herd is through, or get their deadline's error.

Other requests were still [late behind a herd's handshakes](late-behind-a-herds-handshakes.md).
