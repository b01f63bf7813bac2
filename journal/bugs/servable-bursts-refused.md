# The line refused bursts that a front could serve

**Found by** an independent test of [the fix for herds](herd-breaks-deadlines.md) (model-run). It was in no release.

**How it showed.** One key sent 800 requests of one token at once, with a deadline of 5 s. Release 0.2.0 served all of them in 2.6 s.
With the line, 171 to 185 got 429, most within half a second.

**Causes.** A request booked the moment of its ending as it arrived, so those that only stood in line used up all 700 places.
The line's first look took the pace of a crowded port, or a pause, for the front's own. And it gave a request only half of its time.
By reading, another key also got one place in each moment that a herd had taken, and not its share.

**Fix.** A request books its moment as it leaves the line. The first look goes by the best pace, 1 ms each. The second goes by the last 128 entries,
among which a pause counts as one gap of 0.1 s. A request may wait for three quarters of its time. A key may take as many of a moment's places as it leaves free.

**Afterwards**, one run each on five cores: all of the 800 were served in 3.6 s, and all of 1,500 with 10 s in 6.6 s. Of 12,000 streams with 5 s, none was late.
Of 2,000 with 10 s, 366 were still refused after 7 s. Release 0.2.0 served those in 6 s, since its front spent 3.0 ms on each, against 4.5 ms now. That was not traced.

**Tests.** In `tests/front/queue/test_herds.py`: `test_those_in_line_take_no_moment_from_those_that_run`, `test_neither_a_pause_nor_a_crowded_port_passes_for_the_lines_pace`
and `test_one_keys_herd_leaves_room_for_a_burst_of_another`.

**Cost.** A hopeless request may hear so later, and one that is let in late may get 504 where it got 429.

**A silent line.** A request in line heard nothing, so `shoal.client` left after 6 s and joined the line's end again. Of 5,000 such clients at one front, all were served,
but in 55 s and with 8,746 attempts given up, where plain clients got 220 replies a second.
The client now asks for a stream that opens in line, with keep-alives. Other clients still get a refusal's own status, and older fronts ignore the header.
Interim responses would not pass every proxy, and a probe on another connection says nothing of this one. The test is `tests/front/queue/test_silent_line.py`. It costs a task for each such request.
