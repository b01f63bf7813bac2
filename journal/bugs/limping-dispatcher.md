# A limping dispatcher made more work for itself

**Found by** a study of runs with a limping coordinator (model-run), which also proposed the first two parts of the fix.

**How it showed.** A dispatcher that was stopped for 60% of the time made up to three times the calls for a job. When all answers were late alike, gaps reached 7 s.

**Cause.** There were two loops. Calls were timed from turn to turn, so the dispatcher's own lag was learned as slow experts, and rows were split among more holders.
And every overdue call was hedged, as was every hedge, which filled the path that had made them late.

**Fix** (`dispatch/lag.py`).

- The ticker works out how long frames may have lain unread. An answer counts as punctual if it can have been, and nothing unread is overdue. Under lag, rows share calls.
- While the promptest quarter of 16 devices are late, all calls get three times that as grace. An outage has no answers, so it earns none.
- That alone left 112 hedges a row when few rows met a delay of 1.5 s, since no answer came to show it. So a hedge's hedge now waits twice as long.
  Backing off by the row's age, and only for sums, still left 100: most of these hedges are of proofs.

**Tests.** `tests/dispatch/test_limping.py` runs the real ticker in virtual time, on half of a layer of `fifth.toml`, with modelled costs. One run each:

| Fault | Figure | Before | After |
| --- | --- | --- | --- |
| The dispatcher is stopped for 60% of 6 s, with 320 chats | A GPU's learned time for an expert, over the calm one | 3.2 | 1.0 |
| | Calls for sums, a row (calm: 1.0); a row's mean time | 0.88; 74 ms | 0.44; 52 ms |
| The answers' common path is stopped for 70% of 4 s | Hedges a row; a row's mean time | 10.7; 833 ms | 0.17; 90 ms |
| All answers take 1.5 s longer, with 3 chats | Hedges a row | 183 | 44 |
| Half of the devices fall silent | The slowest row | 164 ms | 199 ms |

**Cost.** Calm runs of `benchmarks.dispatch.one_layer --seconds 12`, one each, before and after. They have no ticker, so they show the hedging's cost alone.
Under the ticker, a calm row took 12 ms both times. The CPU of one more look at the clock for each call was not measured.

| Scenario | Tokens a second | p99 gap, ms |
| --- | --- | --- |
| `fifth` | 5,300; 5,272 | 203; 214 |
| `phones-fifth` | 2,213; 2,198 | 505; 502 |
| Seed 7 of the family, at a load of 1.5 | 527; 546 | 190; 176 |

## Lateness that all devices share was still learned as slow devices

Behind a path that limps, a GPU's expert was learned as 13 ms, against 0.3 ms before, and rows were split for it. By its answers alone, a fleet that really is slower looks the same.

Three tries went by the answers alone, and blamed distance while all of them were late, or all that had met no queue. Each mended the path, and each broke a fleet whose uplinks
had fallen to a quarter: it was never learned, and did 600 to 1,100 rows a second in place of 2,100.

**Fix.** While all answers are late, the dispatcher pings up to 160 devices a second that owe it nothing, so that no result is ahead of the pong. These pings judge no device.
If the promptest quarter of the pongs are late, late answers are blamed on the round trip, up to three times that lateness.

| `tests/dispatch/limping.py`, 300 chats, one run for each seed | Before | After |
| --- | --- | --- |
| The path is stopped for 70% of the time; from 4 s to 8 s, seeds 1 and 2: calls for sums, a row | 2.6; 3.8 | 0.9; 0.9 |
| The same: a row's mean time | 272 ms; 393 ms | 50 ms; 71 ms |
| All uplinks fall to a quarter; from 8 s to 12 s: rows a second | 2,110 | 2,235 |

**Tests.** `test_lateness_that_all_answers_share_is_not_learned_as_slow_experts` and the one after it, in `tests/dispatch/test_limping.py`.

**Cost.** Those pings. Round trips are believed too long for some seconds after the path has mended.

## On real sockets

The study's scenario has 4,000 devices, 6 layers and 500 chats, and stops one coordinator of three for 60% of 24 s. It did not fit the three shared cores at hand.
So `shoal bench` ran a cut of it once: 1,000 devices, 3 layers and 125 chats, under `shoal dilate` with a factor of 3. Times are the slower world's.

| Tokens that arrived | Median gap, s | p99 gap, s | Tokens a second |
| --- | --- | --- | --- |
| In the 96 s before the limp | 0.24 | 0.61 | 426 |
| In its 72 s | 0.35 | 0.77 | 308 |
| In the 3 s after it | 0.33 | 0.57 | 348 |
| In the next 3 s | 0.22 | 0.39 | 461 |
| From 3 s after it to the end, 99 s later | 0.24 | 0.43 | 439 |

It was back to its calm gap within 3 to 6 s. Hedges were 1.6% of the work, and every promise was kept. A cut of twice that size said nothing about recovery: other programs
took its cores, and its p99 gap reached 7 to 9 s well before and after the limp. It kept the promises too, and hedged 1.7%.
No path that limps was run. The cut's dispatchers were far from full, so it does not show that the old code would have collapsed there.

### The whole scenario, beside 0.2.0

Later the whole scenario ran undilated on 18 cores of an AMD EPYC, once at `d2435a6` and once at `faaec0d`. Each cell has the median gap and the p99 gap in ms, and tokens a second.

| Tokens that arrived | This code | 0.2.0 |
| --- | --- | --- |
| In the 32 s before the limp | 229; 322; 1,957 | 157; 194; 2,899 |
| In its 24 s | 295; 535; 1,590 | 321; 529; 1,472 |
| In the 2 s after it | 222; 483; 2,024 | 171; 458; 2,142 |
| In the next 2 s | 131; 233; 3,254 | 186; 566; 2,364 |
| From 4 s after it to the end | 199; 282; 2,320 | 122; 197; 3,435 |

This code was back to its calm gap within 2 to 4 s, and 0.2.0 within 4 to 6 s. So the old collapse did not show here either. Both kept every promise, and hedged 1.6% and 1.4%.

**This code's calm gap was 46% longer, and these runs can't say why.** The cores were shared, and other programs' use of them was not recorded. The emulator's p99 lateness was 15 ms against 7 ms.
For each piece, dispatchers took 6% more CPU, fronts 74% more, and `mongod` 2.3 times as much.
A second run of this code, while other programs took 3 to 6.5 of those cores, had median gaps of 246 ms before the limp, 460 in it, about 320 in the 6 s after it, and 237 from 10 s after it.
It kept every promise too, and its fronts and `mongod` cost as much for each piece as in the first.
