# A silent store was blamed on a crowd

**Found by** the black-box check in CI, and once before [on crowded cores](../slow-starts.md).

**How it showed.** A request with a deadline of 0.5 s got 429, "More requests have come at once", after 240 ms. Its front had just been paused, and the store had lost its majority.
Another key's look-up at that front took from 0.65 s before to 0.4 s after. The greedy account's 30 connections were due halfway through the request.

**Cause.** A deadline that ends in a key's look-up was [put down to a crowd](handshakes-blamed-on-store.md) if crowded turns had taken half of its time. Nothing asked whether the store had answered while there was no crowd.
The record does not name the path, but the time does: the line refuses such a request after 190 ms, and its deadline's timer after 250.

**Fix.** If the store has left the front's calls unanswered for 0.25 s of turns that were not crowded, the error is the look-up's 503.
With three coordinators, the store frozen a second before and a crowd of connections, 3 of 6 such requests got 429 before the fix, and none of 6 after it.

**Cost.** Two additions for each call to the store. Not measured.

**Test.** `test_nor_is_a_store_that_fell_silent_before_a_crowd_came_blamed_on_the_crowd`.

**The check was wrong too.** With the store frozen 0.1 s before, and 30 requests of another account waiting for it, a request of 0.5 s whose key was known got that 429 after 190 ms, in 3 of 3 tries, and 504 without the 30.
That is [the line's design](../../docs/api.md#deadlines): so soon, a front can't tell a slow store from one that is gone. The check knew only an engine's line. It excused the front's by a drought or a limp,
which can't fill it, and not by a burst, which can. It now has [a rule of its own](../changed-tests.md) for it. That rule would have passed the run above, so only the test named here guards the fix.
