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

**Tests.** The two `test_nor_is_the_time_in_which…` in `tests/front/queue/test_herds.py`, `test_another_addresss_handshake_passes_a_herds`, and `python -m checks local --faults surges`.

**The fix hid a store that was away.** One crowded turn began the 5 s anew, so 32 connections every 2 s kept a request waiting for good, as an independent test (model-run) found.
Then such a turn excused its own half second, and two bursts a second still hid it. Now only the time that crowded turns take is excused, with the three turns after them.
With the store frozen and 200 requests together every 0.4 s, a real front gave `store_away` after 6.05 s. Before, it gave none in the 13 s until the store was back.
The tests are `test_a_brief_crowd_in_every_step_does_not_hide_that_the_store_is_away` and the next.

**The key's look-up was blamed too.** A request whose deadline had gone in the line for handshakes got 503, "the API key could not be looked up in time", if a look-up was under way:
12 to 341 of each herd. If crowded turns took most of its time at the front, it now gets 429 (`test_a_deadline_that_a_crowd_used_up_is_not_blamed_on_the_keys_look_up`).

**Cost.** If the store is away while a herd comes in, requests hear it up to 5 s after the herd is through, or get their deadline's error.

Other requests were still [late behind a herd's handshakes](late-behind-a-herds-handshakes.md).
