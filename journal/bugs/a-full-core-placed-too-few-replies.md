# A dispatcher with a full core placed too few replies

**Found by** a model-run test of the main job on 60 VMs, at `234ae283`. [The fix for long turns](a-dispatchers-long-turns-fed-themselves.md) had made it.

## How it showed

A dispatcher that lost a quarter of its CPU answered 630 bundles a second for 18 s, where its layer was asked for about twice as many before. Replies waited 2.8 s.
Its frames waited only 6 ms and its calls 50, so the rows stood in its own table.

## Cause

While it is behind, a dispatcher places 32 replies' rows at once. The rest, and every later reply, then waited for the round of all other work, which also sends proofs and does chores between many looks at the sockets.
So it placed 32 rows a round. The test in virtual time charges only for frames and calls, so its rounds were short.

## Fix

Replies that were cut short go on at each tick. We did not raise the limit, since 128 rows at once had [split them among phones](a-dispatchers-long-turns-fed-themselves.md#figures).
The cause is read from that run's metrics and the code. Its gain was not timed by itself on sockets.

**Test.** `tests/dispatch/test_starved.py`: `test_a_burst_of_replies_is_placed_however_long_other_work_takes`.
