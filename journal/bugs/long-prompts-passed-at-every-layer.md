# Short prompts passed long ones anew at every layer

**Found by** our own runs under overload ([the window](../prompt-window.md#under-overload)).

**How it showed.** Where short prompts alone filled the fleet, long ones waited over 100 s, though they are promised a quarter. In virtual time, at one dispatcher with 20 passes of each kind
in flight, long prompts got 8 to 14% of the rows. With six of theirs in flight they got 3%, and a pass waited up to 10.7 s at that one layer.

**Cause.** The door gave them their window, but a dispatcher queues a long prompt's rows as if they had come 240 units later. Behind a queue that never empties they really wait so long,
and at each layer again. The window reckons with five units a layer.

**Fix.** For every three rows of shorter prompts that come to a pool, one row of the oldest long job loses its delay. In the run with six in flight, the longest wait fell to about 3 s.
It was not measured on a real fleet.

**Test.** `test_short_prompts_that_fill_the_fleet_pass_long_ones_but_leave_them_about_a_quarter`.

**Cost.** While both kinds queue, short prompts get three quarters of what prompts get, where they had nearly all.
