# Work leaves a coordinator that limps

## The problem

In `limping.toml`, one of three coordinators is stopped for 60% of 24 s, in spells of 10 ms. It still reports in time, so nothing fails over. Under 0.2.1 the p99 gap rose from 0.12 s to 0.30,
since every token passes its dispatchers. The aim is at most 1.5 times the gap before. One of the product's two runs met it.

## The options

| Who judges, and by what | |
| --- | --- |
| Engines, by a dispatcher's lag | An earlier prototype. Lag ends when the rows leave, so they must return to find out, and a dispatcher that is only busy looks the same. Its p99 gap was 423 ms, against 209 without it (one pair) |
| The leader, which then changes the map | Not built. A heartbeat and a round take about a second, which is over 1% of 30 s, and the leader or the store may be what limps |
| **Each dispatcher, by the time that it loses** | Chosen |

A dispatcher naps for 5 ms at a time. What a nap takes beyond that, less all the CPU time that the process used meanwhile, is lost. So its own work never counts, and an idle process loses at least as much as
a busy one: moving the work can't undo the verdict. All engines hear the same grade, so they move together, and two dispatchers don't book the same devices.

- A tenth of the time lost is grade 1, and a quarter is grade 2. One pause, however long, is neither.
- A standby that has a cell of its own takes over only at grade 2. Half of a sound core is worse than most of a limping one.
- A grade ends 5 s after the loss has halved. Each relapse doubles that, up to 320 s.

## The runs

`limping.toml` cut to 40 s, with the limp from 10 to 34 s, on a quiet 32-core machine. "During" is the 30 s from 8 s. Only dispatchers' rows moved by this rule. No answer or credit was wrong.

| ms | Seed 9301 | Seed 9303 | Seed 9302, with [the split by role](several-cores-a-layer.md) |
| --- | --- | --- | --- |
| p99 gap before | 125 | 123 | 111 |
| p99 gap during | 184 (1.47 x) | 194 (1.58 x) | 215 (1.94 x) |
| In the limp's first four spans of 2 s | 322, 316, 225, 166 | 344, 327, 204, 167 | 451, 447, 228, 212 |
| From its sixth second, at the limping front | 172 | 174 | 188 |
| The same, at the other two | 129, 130 | 123, 123 | 133, 134 |
| Median gap in spans of 2 s, after the first | 104 to 114 | 101 to 110 | 103 to 114 |

Each limping dispatcher was judged so once, and never flapped. One sound dispatcher was too, in the first run, where the host withheld CPU. The figures of 0.2.1 are from an earlier run, and not from these pairs.

The runs ended as the rows were due back, and in two of them the last 2 s had a p99 of 0.29 s. That may be the clients hanging up. In virtual time, a row took 11 to 12 ms from the first 0.2 s, both at a standby
that had only sent probes and at a primary that had limped.

`python -m checks local --seed 9331 --seconds 170 --calm-s 20 --lease-s 8 --faults limps` passed, and a dispatcher of each coordinator was judged to limp in it.
A rolling upgrade from `8a0946a` under load kept the promises too. Each ran once.

## What was left

**The first five seconds probably belong to the engines.** [Their moves are metered](slow-engines.md), since an engine that is slow from its load would throw replies back and forth. A limp does not come from the load.
So an engine that is at grade 2, and has limped for two passes, gives away all replies but one, if the sound engines would be less short of CPU than it is.
Its first run was on cores so crowded that other coordinators limped too, and could show no gain. These later ones had 32 cores and 38 timed seconds, with the limp from 10 to 34 s. In 0.3.0 the cells were split. No answer or credit was wrong.

| p99 gap, ms | Seed | The first 8 s | During | The limp's first four spans of 2 s | CPU withheld, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 11032 | 125 | 366 (2.93 x) | 515, 656, 391, 380 | 2 |
| 0.3.0 | 11014 | 107 | 160 (1.50 x) | 309, 451, 198, 139 | 6 |
| With the patch | 11014 | 122 | 151 (1.24 x) | 446, 198, 166, 146 | 53 |
| With the patch and compact proofs | 11032 | 109 | 141 (1.29 x) | 279, 159, 141, 138 | 2 |

The bad spell is one span in place of two. With the patch, `python -m checks local --faults limps` passed on seed 11022. An earlier try broke off before any fault, on a machine too crowded for its devices to start.
It was a patch at first, since it acts when cores are crowded, as they are in the tests. It is now in the product.

In all four runs the busiest member of the store used over two cores, where it usually takes 0.7. We did not find out why.

**Standbys were not all idle.** With 6 cells on 12 dispatchers, ties by name could leave the last cell a standby that was another's primary. Placement now breaks them so that an idle one remains. Only the third run had that.

**A client stays with its front,** so a third of the chats keep that front's pauses.
