# Every slow spell started a wave of downloads

**Found by** a run (model-run) on about a thousand narrow slices, overloaded, with fast devices that turned slow now and then. The market started 16,773 downloads in 270 s.

**How it showed.** That run's fleet was not kept, and no storm of its size was seen again. On one overloaded layer of 1,024 slices in virtual time, with the real market and dispatcher,
six fleets with late answers and tenfold slow spells made at most about 550 moves, in occasional waves. When spells were slow enough for a device to be doubted, moves never ended.
That fleet had 60 devices of 64 slices. Each had a chance of 1.5% a second to be a hundred times slower for 5 to 10 s.

**Cause.** A holder that vanishes is expected back, but one that was too slow counted for nothing at once. Where slices have three or four holders, each spell made dozens urgent.
The moves took holders from other slices, which the next spell then made urgent.

**Fix.** For its first 30 s, a slow holder is expected back like one that vanished.

**Tests.** `test_holders_that_turn_slow_now_and_then_start_no_wave_of_moves` in `tests/market/test_failures.py` had 58 downloads, and has none.
The fleet above made 887 downloads in 200 s, and now makes 300 (one run each).

**What is left.** A slice with fewer than two working holders still gets another at once, as it should. So a thin fleet in which several devices are slow together goes on moving.

**Cost.** A holder that stays slow is replaced 30 s later, if its slice has two others.
