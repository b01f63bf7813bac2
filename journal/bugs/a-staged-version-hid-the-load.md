# A staged version hid the fleet's load

Found by an independent test of publishing (model-run).

**How it showed.** While a version was staged, `shoal status` said "Nothing is full" with uplinks at 100%. Engines drafted as on an
idle fleet, and replies fell from 28 to 19 tokens a second.

**Cause.** A dispatcher told of each cell's strongest pool, of whichever version. That could be the staged one, which has no work.

**Fix.** It tells the load of the serving version's pool. Taking the busiest pool was considered: but a draining version with few
holders would then have held back the new one's chats.

**Test.** `tests/dispatch/test_gauge.py`.
