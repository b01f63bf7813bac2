# A dispatcher's long turns fed themselves

**Found by** a model-run test of the main job on 60 VMs, at `60f187a5`.

## How it showed

Two VMs lost 64% of their CPU throughout, and had the primary and the standby of layer 20. One of those dispatchers fell from 42,000 checked pieces a second to 690, while its frames rose from 3,500 to 11,700 and its open bundles to 7,300.
The log said that the cell was jammed: no row waited, thousands of proofs did, and 15 to 45% of the holders' time was booked. The cluster's work fell to a tenth. About 40 devices had not settled their credit 90 s after the load ended.

## Cause

A turn placed every reply's row that had come, however many. Once the core was a little more than full, each of these made the next turn longer:

1. **A burst was split among phones.** A holder takes four units of queue, about 0.16 s. One turn's rows filled the few large holders, and the rest went to small ones, at up to eight calls a row. The large ones then idled until the next turn.
2. **Hardly any proofs were dealt.** A call is booked at the time that it leaves, but plans used the time at which the turn began. In a long turn, every holder that had been called seemed to have a queue that long. So bundles were answered and never checked.
3. **Engines took it for quiet,** and sent all its unchecked bundles to the standby. That was the burst which collapsed the standby too.
4. **The standby was not strained.** Bundles that are sent again carry no time, and a starved process never seems to fill its core. Its `shoal_strain` was 0, so its batches stayed short.
5. **Sums without proofs were handed back** after 20 s, and their devices claimed each one.

The run did not count frames by kind. In the reproduction below, most were results and early sums of split rows: about 1,400 calls for sums a second, for 110 bundles. Rows and drops from engines were about a tenth.

**The unsettled credit was slow, and we found no sign that it was stuck.** The frames after the load were claims and their heartbeats. They fell steadily, from 2,000 a second to 350, and 585 of that VM's 628 devices settled.
A claim carries whole proofs, of 11 kB a piece. The worst device still had 123,314 pieces, which is 111 s of the fastest uplink. That is derived: the records don't have each device's progress. In the reproduction, claims came at up to 1,100 a second, and all settled.

0.4.0 has the second cause. It lets bundles share calls, and did not split rows at the load below. So giving drafted bundles calls of their own probably made the first cause bite sooner.

## Fix

- At most 128 replies' rows are placed at once, and 32 while frames lie unread. Proofs are dealt and sockets are read between those. Prompts wait meanwhile, but for their share of one row for every two.
- Replies and proofs are planned by the clock.
- Frames that lie unread count as strain.

## Figures

These are in virtual time, with the real ticker and 333 emulated devices (`tests/dispatch/starved.py`). 1,000 chats send bundles of three rows, about 500 a second. The dispatcher is stopped for 90% of 20 s, in spells of 10 ms. Each ran once.

| Code | Seed | Calls for sums a bundle | Answers a second | Checks a second | Open bundles |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 6.8 | 127 | 9 | 2,886 |
| Only proofs by the clock | 1 | 6.2 | 133 | 46 | 2,105 |
| Only 128 rows at once | 1 | 2.6 | 202 | 200 | 691 |
| Both, and replies by the clock | 1 | 2.6 | 181 | 179 | 667 |
| And strain | 1 | 2.6 | 259 | 253 | 646 |
| And always 32 rows | 1 | 1.3 | 417 | 408 | 252 |
| 0.4.0 | 2 | 1.1 | 363 | 159 | 4,216 |
| Before | 2 | 6.6 | 138 | 12 | 3,050 |
| 32 rows only in a turn that follows a long one | 2 | 2.5 | 268 | 262 | 518 |
| The fix | 2 | 1.3 | 410 | 405 | 387 |

Planning replies by the clock gained nothing here. With spells of 50 and 100 ms it gave 9 to 24% more checks. Always placing 32 does as well as the fix, but would cut the turns of a large dispatcher that keeps up.

It is a cliff, and needs no pauses. With 1,500 bundles a second on an evenly slower core:

| Core lost | A bundle before | Checks a second | A bundle now | Checks a second |
| --- | --- | --- | --- | --- |
| 50% | 24 ms | 1,501 | 23 ms | 1,479 |
| 60% | 35 ms | 1,466 | 26 ms | 1,503 |
| 68% | 4,895 ms | 19 | 42 ms | 1,487 |

With real processes on four shared cores, one layer had 400 emulated devices and 500 drafted chats. Both dispatchers were stopped for 93% of 45 s, in spells of 50 ms, and the timed part was 70 s. Every promise was kept in each run.

| Code | p99 gap | Tokens a second | p99 first token |
| --- | --- | --- | --- |
| Before, twice | 46.8 and 38.2 s | 525 and 1,668 | 56 and 47 s |
| The fix, once | 2.3 s | 2,310 | 43 s |

## Wrong guesses, and what is left

We first suspected that engines sent and dropped the same bundles in a loop. By their code, a bundle goes to the standby at most twice while the links last.
But while both dispatchers are starved, a third or more of what they are sent is still such copies. Taking those back when the primary is heard again could make the loop that we suspected, so we left them.

Some new chats still wait out the whole starvation. We did not trace whether the engine or the dispatcher holds them. The fix has not run on two starved VMs at full size.

**Tests.** In `tests/dispatch/test_starved.py`: `test_a_dispatcher_with_too_little_cpu_goes_on_checking_and_keeps_rows_whole` and `test_a_dispatcher_is_strained_by_bundles_that_do_not_say_when_they_were_sent`.
