# Where a carrier's hop waits

**A call and its result wait for cores, and not for pipes or timers. On idle cores a hop takes 0.1 ms, and on the full bench 1 to 2 ms. Keeping carriers off their dispatcher's core won back 1.4 ms at real width, and nothing at toy width. A layer of `real-bytes.toml` still takes about 26 ms, of an aim of 20.**

## The problem

With [carriers](carriers.md), the way to devices grew from 0.5 to 2.7 ms at toy width. `drafted-tenth.toml` made [6 to 11% fewer tokens](figures-of-0.4.0.md#beside-031) than under 0.3.1, and real chats' layer took 18 ms in place of 15.

## The method

We timed each sum's call at each step, with the kernel's own stamp on its result, and read each process's wait for a core from `/proc/self/schedstat`. [`the-hop.patch`](the-hop.patch) has the timers, for `09d06112`.
The *bench* is the 32-vCPU machine of [the figures](figures-of-0.4.0.md#method), with 12 to 24 busy processes pinned. Variants took turns every 1.5 s within one run, in a shuffled order, since its host was often disturbed. Each run was made once.

Two bare processes on this project's own crowded VM passed a message in 0.10 ms, and in 0.11 to 0.16 ms beside five busy ones on six cores. An `eventfd`, whose wake-up does not ask for the waker's core, was no quicker.

## The accounts

Means, in ms, before the changes to pinning. The host withheld 201 and 37 CPU-seconds.

| | `drafted-tenth` | `real-bytes` |
| --- | --- | --- |
| From an engine to the dispatcher's turn | 1.5 | 2.6 |
| From planning a call until its carrier has written it | 1.9 | 1.7 |
| Its result lies unread at the carrier | 1.3 | 1.2 |
| From that read to the dispatcher's turn | 1.4 | 1.9 |
| A carrier runs; waits for a core, as shares of the time | 0.34; 0.41 | 0.41; 0.18 |
| The dispatcher, likewise | 0.62; 0.18 | 0.67; 0.17 |
| A carrier got its orders on its dispatcher's own core | 25% | 10% |

- **At toy width a carrier waits for a core longer than it runs.** The split of 0.3.1 had a pinned core for each of its processes. Carriers float among cores that are each pinned to something busy.
- **At real width the machine is full.** Dispatch takes about 8 of its 32 hyperthreads, engines 5 and the emulator 12 (derived from CPU a row). A check of 1.2 to 1.4 ms also stands before a sum, which costs 0.3 to 0.7 ms a layer (derived).
- No timer is on the path. A carrier's batch of orders takes 0.2 ms at toy width, and a check 0.08.

## Where carriers run

A reply's way to its dispatcher and its time there, in ms. The last column is a carrier's and the dispatcher's waits for a core at toy width.

| Carriers | `drafted-tenth` | `real-bytes` | Waits |
| --- | --- | --- | --- |
| On any core | 31.4 | 23.4 | 0.41; 0.18 |
| **On any but their dispatcher's** | 31.4 | 22.0 | 0.44; 0.08 |
| On none that their coordinator has pinned | 32.0 | 22.8 | 0.44; 0.07 |
| With time slices of 0.2 ms | 32.8 | 23.9 | 0.35; 0.23 |
| Off their dispatcher's core, and both with such slices | 32.2 | 22.5 | 0.43; 0.07 |
| Only on the eight cores where no busy process is pinned | 30.4 | | 0.35; 0.09 |
| Each pinned to one of those | 29.3 | | 0.32; 0.08 |

We kept the second, which acts only with `pinned_cores`. Each line rests on about five turns, so differences under a millisecond may be chance.
In a run of its own, real-time priority cut the way to devices from 3.5 ms to 0.7, and raised the time in the dispatcher from 2.5 to 6.2. So priorities only move the wait.

**The last line is the best at toy width, and we did not build it.** Those cores are mostly idle standbys'. A standby needs its core at once when a coordinator dies, and a coordinator may have one standby for twelve carriers. It needs a rule for both, and a test of failover.

## How many carriers

`real-bytes.toml` at `09d06112`, cut to 8 + 20 s, on seed 71003 and a quiet host:

| Carriers | Tokens a second | A layer, ms | p99 gap, ms | Dispatch, µs a row | Memory, GB |
| --- | --- | --- | --- | --- | --- |
| 2 | 2,490 | 26.8 | 116 | 730 | 6.1 |
| 3 | 2,459 | 27.0 | 110 | 789 | 7.2 |
| **4, the default** | 2,616 | 25.6 | 101 | 789 | 7.6 |

[An earlier run](porters.md#toy-width-and-a-third-of-the-load) had two ahead by 1.2 to 2.6 ms. So time does not tell them apart, and two save 7 to 17% of the CPU. But two would be full at well under half of a layer's load, and sockets can't move. The default stays.
At toy width and 6,000 rows a second, on crowded cores, two took 218 and 219 µs a row and four 228 and 243. Replies took 12.1 ms with either. That was too little for a rule by width, which would leave a fleet short of carriers after a wider model is published.

## The nearest holders

Most of real chats' loss was reported at the devices. We played one layer of `real-chat-small.toml` in virtual time, with a throwaway script on `tests/dispatch/starved.py`: the real ticker at about 0.87 of a core, with a random hop of 0.3 ms each way and prompts paced at 7,500 rows a second.
Replies went to GPUs that were up to 0.7 ms farther than they need be. A near GPU that takes one long batch of prompts is the first free for the next. [The rule against that](dispatch-rules.md) acted only while prompts waited at the dispatcher, and engines now pace them.

| A reply at its dispatcher, ms | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 15.1 | 13.2 | 13.1 |
| **The nearest are kept, 1.5 times as many as serve replies** | 13.3 | 12.4 | |
| Only as many as serve replies | 13.6 | 12.6 | 13.2 |
| The nearest twelve get no prompts at all | 13.5 | | |
| Before, without strain; without keeping rows whole | 15.2; 14.9 | | |
| Before, with a dispatcher that takes no time | 12.5 | | |

Kept at all times, they made short prompts a quarter to a third slower on four of six fleets of the family at load 0.3, for little or no gain in the gap. So the rule now also acts under strain, and not otherwise.
On sockets, at toy width and 10,000 rows a second, replies' median was 13.2 and 13.6 ms with it, and 14.4 and 13.7 without, on crowded cores. **Whole runs of `real-chat-small.toml` on the bench showed no gain:** 14.4 ms at the devices, before and after.

## Wrong guesses

- **That the hop's noise misleads the planner.** In virtual time, a hop of 1.5 ms each way in place of 0.3 added 2.1 to 2.2 ms to a reply, which is just its own length. Excusing every delay changed nothing.
- **That short time slices would let a carrier in.** They did on six cores, where its wait fell from 0.32 to 0.17 in separate runs. On the bench the dispatcher then waited instead.

## What stands in the way

| Aim | Measured | What is left |
| --- | --- | --- |
| A layer of real bytes in 20 ms | 25.6 | 13.6 are at the devices. The rest is five queues in a row, at processes that are 0.4 to 0.75 busy and share hyperthreads with the emulator: 1.6 in the engine, 3.1 between it and the dispatcher, 3.6 there and 3.2 at carriers. With dispatch and engines that take no time, a layer would take 12 to 13.5 (virtual) |
| 2.2 times 0.3.1's tokens | [1.8 to 2.0](figures-of-0.4.0.md#beside-031) | The same |
| 345 µs a row | 730 to 790 | On a Xeon with AVX-512, at 1,500 rows a second, a row took 735. Of that, the dispatcher's own process took 290, of which half is the interpreter. Of a carrier, checks are 44%, the interpreter 18, TLS 12 and Linux 10. Checks, TLS, Linux and copies alone come to about 430 (derived), so dispatch without any Python would still miss |
| 20,000 tokens of real chats' work | 13,100 to 14,500 | The busiest dispatcher's own core is 0.85 to 0.9 full, at about 11,000 rows a second. [Sending a tick's calls from one kernel](porters.md#what-is-left) is the next step |

## Faults

Carriers and porters were killed and frozen together, under load. `benchmarks.dispatch.strikes` ran one layer of `real-bytes.toml`, with its 667 devices, three carriers and two porters, on six crowded cores. The bench audits every token and credit.

| Seed | Code | Chats | Strikes | Killed, paused, hung | Tokens audited | Promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| 71101 | `71cff85d` | 30 | 14 | 15, 20, 11 | 25,806 | None |
| 71102 | `8118363b` | 40, with drafts | 18 | 19, 12, 24 | 49,836 | None |
| 71104 | `b0689e8e` | 40, with drafts and liars | 11 | 14, 13, 11 | 36,263 | None; 26 lies were refused |

Their p99.9 gaps were 3.8 to 4.5 s. The last two missed the limit of no uncovered slice, since a strike may take all carriers and there was no standby.

The whole of `real-bytes.toml` then ran for 70 s on the bench, at `af349b13`, with two porters a layer and seed 71103. In 16 strikes, 18 processes were killed, 27 paused and 15 hung. **No promise was broken,** over 91,809 tokens. The host withheld 559 CPU-seconds, and its windows' p99 gaps were 0.24, 3.0 and 7.0 s.

`python -m checks local --faults carriers --arithmetic 2 --lease-s 8` ran on the same cores, with three coordinators and their faults in between.

| Seed | Code | Width | Strikes | Exact replies | Verdict |
| --- | --- | --- | --- | --- | --- |
| 71201 | `94055902` | 7,168 | 12 | All 418 | **Failed:** the origin [logged an exception](bugs/a-gone-downloader-raised-in-the-origin.md), which is mended. One check had nothing to check |
| 71202 | `813bd250` | 7,168 | 20 | All 767 | **Failed:** over half a minute after the last fault, three requests missed deadlines of 15 s without a cause, and four short ones took over 8 s. Every other promise held |
| 71203 | `46b01916` | 2,048 | 20 | All 1,172 | Passed |

In the second, engines logged overload, with passes of 0.4 s for three layers, and a dispatcher that it was starved. Its devices compute real rows on the same six cores.
So we take it for a lack of CPU, but **that is not shown.** The same seed on 32 cores had not ended when its limit of 540 s came, and its record was lost. On six cores, recording and judging had taken about seven minutes.
