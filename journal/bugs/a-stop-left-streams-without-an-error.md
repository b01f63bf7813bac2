# A stopping front left streams without an error

**Found by** an independent test of the front (model-run).

**How it showed.** With `drain_s = 2` and 3,000 streams, 2,884 that had status 200 ended without an error. With `drain_s = 0`, all three of three running streams did.

**Cause.** A front ended only the chats that were at an engine, and not requests in its own line or at the store. And the supervisor killed it after `drain_s`, however short.

**Fix.** A stop ends every open request the way that its deadline would. The supervisor allows 10 s more. All 3,000 now get their 503.

**Tests.** `test_a_front_that_stops_tells_those_in_line` and `test_a_front_without_time_to_drain_still_gets_to_its_end`.

**Cost.** A front that hangs holds up a stop for 10 s longer.
