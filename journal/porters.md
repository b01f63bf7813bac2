# The dispatcher's own core: porters, windows and loans

**One layer carried 13,103 real rows a second, with replies' median at 42 ms, in one run of several, and 11,051 at 18 ms. The aim was 12,900 under 20 ms. The regression at toy width is not mended, and real chats still do about 14,000 tokens of work a second, of 20,000.**

## The problem

With [carriers](carriers.md), one layer of 667 devices carried 8,900 to 9,300 real rows a second, of 12,900 offered. Replies took over 3 s, and the dispatcher's process was full.

## The method

The whole benchmark needs 32 cores. So most figures here come from a *rig* on five cores of a crowded Zen 5 machine: `benchmarks.dispatch.real_bytes` for 4 + 8 s, with the real dispatcher on a core of its own, but with carriers that make up their answers after each device's emulated delay.
It shows that core's cost and nothing else, and it reproduced the limit. Each line ran once, with timers that cost about 8%, and rates vary by a tenth between runs. The *bench* is a quiet 32-core Zen 3 machine, which ran the real thing. Its core is about 1.5 times slower.

## Each change

| On the rig | Offered | Carried | The core | Replies' median and p99, ms |
| --- | --- | --- | --- | --- |
| Before | 9,000 | 8,496 | 0.93 | 170, 734 |
| **A porter holds engines' links** | 12,900 | 12,578, 13,126 | 0.92, 0.82 | 24, 269; 17, 112 |
| That, at toy width and far past the limit | 22,000 | 15,854 | 1.00 | 37, 140 |
| **A serve's cost no longer follows the backlog** | 22,000 | 18,799 | 0.99 | 26, 127 |
| Two porters, which add split rows' sums | 15,000 and a backlog | 16,787 | 0.98 | 51, 206 |
| **Sums are lent to porters** | The same | 16,827 | 0.88 | 18, 44 |

- **Porters.** TLS, TCP and their copies were 46% of the core. A porter takes 36 to 40 µs a row. We turned down giving links to carriers, where each reply would wait twice for a check of proofs. A thread would fight for the interpreter's lock.
- **The backlog.** Sorting waiting rows took 25 to 32% of an overloaded core. Neighbours are now sorted as one, and the scan gets only the first 160. In virtual time every decision stayed the same.
- **Adding** took 16% near the fleet's bound, where most prompt rows are split.
- **Loans.** A sum was copied out of its carrier's ring and into the porter's. Now the porter reads it in place. A ring is freed in order, so a sum that waits too long is copied out after all.
- **A quiet dispatcher's chores** went by the clock. With Granite's 24 pools and devices next door, a lone chat cost it 20.3 ms a token, and now 15.4. 0.3.1 took 17.0. Each ran once, on crowded cores.

## Overload

We found three loops by which an overload fed itself.

**A full carrier was asked for ever more.** Devices are excused for its delay, so their predicted queues drained and they got new batches. Then the proofs were hedged.
Now a carrier with a standing queue gets a window. We squeezed two real carriers onto one core, with real devices and checks:

| Offered | Carried | Replies' median and p99, ms | Hedged |
| --- | --- | --- | --- |
| 4,000, without windows | 1,171 | 2,499, 10,537 | 17% |
| 4,000 | 3,924 | 19, 208 | 0.9% |
| 6,000 | 3,743 | 22, 70 | 0.5% |

We chose the promptest result's wait as the signal, as CoDel does, since a mean would take one pause for an overload. Stopping all deals while a carrier is behind was not built: batches are out for 250 ms, so it would then stand idle.

**Sums that found the ring full went through the pipe.** That is far dearer, and a carrier that is blocked on its pipe hears of no room. Now they wait.
We starved the rig for 4 s and offered 18,000. In the next 8 s it carried 4,908 before, and 15,253, 15,814 and 5,808 after. The last had a jam of 4.3 s, which [the windows probably caused](#a-window-outlasted-its-cause).
Letting them wait for only two pings gave 14,833 and 3,873, since a starved carrier reads its pings in bunches. The porter's first version had the same flaw, and died of 512 MB of unsent messages.

**A carrier that was behind was killed as hung,** since its pongs lay behind its other news. Now only silence counts.

### A window outlasted its cause

A starved carrier's window is cut to 512 pieces, and then grew by 5% a review. Eleven such windows carry about 2,300 rows a second (derived), which is less than the replies alone, so their proofs queued for seconds after all was well.
We ran the real `Intake` against one queue in virtual time, with devices that take 0.125 to 0.375 s. It had a fifteenth of its speed for 4 s. For the last column it was overloaded for good, at two speeds.

| A window grows | All work is back after, s | The longest wait under a lasting overload, ms |
| --- | --- | --- |
| By 5% | 9.25 | 92, 92 |
| By 5% more at each calm review | Not measured | 227, 179 |
| By half, after 12 calm reviews | 3.5 | 92, 92 |
| By 30%, if nine in ten checks waited under 15 ms | 2.0 | 96, 175 |
| By half, if the median waited under 5 ms | 1.5 | 92, 169 |
| By half, if nine in ten waited under 5 ms | 1.5 | 92, 92 |
| **By half, if nine in ten waited under 7.5 ms** | 1.5 | 92, 125 |

We took 7.5 ms and not 5, since a hop on a full machine [takes 3 ms by itself](the-hop.md).

**Two wrong guesses.** We first thought that replies' proofs waited behind old prompts'. Without carriers, in virtual time, a fleet that was offered more than it could do never jammed, and one whose dispatcher froze for 3 s was clear 0.6 to 1.7 s later. That is the time for the replies that had come meanwhile.
We then stopped a whole real coordinator for 80 or 90% of 4 s, at toy width with three carriers and 9,000 or 6,000 rows a second. Both jams were over within a second of the last stop, and in the run that we traced no window opened. So the carriers themselves must be short of CPU.

**That reproduced it.** We let two real carriers run for a twentieth of 4 s, at toy width and 6,000 rows a second, once each on crowded cores. The jam outlasted that by 6.9 s with the old growth, and by 3.1 s with the new. The 16 timed seconds carried 2,288 and 4,942 rows a second.
So it is shorter, and not gone. A window still needs about two seconds to grow from its least, and 3 s of rows have piled up by then. Letting replies' proofs pass a full window is the next thing to try.

### A porter that hangs

Its loans keep every carrier's ring from being freed. A ring fills in under a second at the full rate (derived), and all engines' sums then waited until the porter was killed, after 3 s.
Now it is killed once it has missed two pings and its oldest loan holds half of a ring. Its engines give it up after 0.8 s anyway.
We turned down taking loans back. The porter would have to see that in shared memory between its copy and its write, and a slip there would be a wrong answer.

## On the bench

Each ran once, and every answer and credit was right.

| Code | Carriers, porters | Offered | Carried | Replies' median and p99, ms | The dispatcher's core | All dispatch, µs a row |
| --- | --- | --- | --- | --- | --- | --- |
| The first porter | 6, 1 | 12,900 | 7,094 | 151, 638 | Not known | 731 |
| With windows, and adding at porters | 12, 2 | 12,900 | 9,931 | 171, 416 | 0.97 | 690 |
| `e5f22e04`, with loans, and `--cores 24` | 11, 2 | 12,900 | 13,103 | 42, 87 | 0.91 | 580 |
| `e5f22e04`, by default | 8, 2 | 11,000 | 11,051 | 18, 39 | 0.86 | 545 |

The third run jammed at least twice, and left 1,310 rows unsent. The later runs also have cheaper carriers and a cheaper emulator, so these lines don't show what each change gains.
**That rate was not repeated.** Three later runs at 12,900, on a disturbed host, carried 11,255, 7,771 and 5,404.
**A wrong guess: we deleted the rule that keeps prompts' rows whole under strain, and put it back.** With 17,000 offered, the rig carried 16,731 and 15,117 with it, and 18,291 and 17,377 without. Replies' medians were 20 and 26 ms against 26 and 31.
But the rig's carriers move no bytes. On the quiet machine, one run without the rule [carried 10,189](figures-of-0.4.0.md#one-layer-at-a-fixed-rate), against 13,103 on another seed, and a row brought 75 kB in place of 50. The dispatcher's code differed in nothing else.

`real-chat-small.toml`, cut to 20 + 30 s, did 14,778 tokens of work a second before loans. It did 13,852 after, while the host withheld much CPU. Its dispatchers were 0.85 to 0.9 full, and have no porters.

## Toy width, and a third of the load

| Bench, one run each | Tokens a second | A layer, ms | Dispatch, µs a row |
| --- | --- | --- | --- |
| `drafted-tenth.toml`, 0.3.1 | 5,857 | 23.6 | 137 |
| Before these changes | 4,917 | 31.9 | 171 |
| With calls flushed to carriers right after the tick | 4,839, 4,782 | 32.4, 33.1 | 171, 173 |
| That, with a porter | 4,693 | 33.8 | 198 |
| With one carrier in place of two | 4,627 | 34.5 | 157 |
| With no process pinned | 4,811 | 32.6 | 173 |
| `real-bytes.toml`, before | 2,330 | 27.8 | 817 |
| Four carriers and a porter | 2,453 | 26.4 | 840 |
| Two carriers and no porter | 2,626 | 25.2 | 698 |

**None of this mends the toy-width regression.** We guessed that calls waited for the turn's other work, and then that carriers and pinned processes kept each other from running. Both were wrong, or too small to see.
A porter costs a hop, so none starts for narrow rows or for fewer than five carriers.

Two carriers beat four on a machine that is full. We take it that each wakes less often for a row. But the same fleet needs seven or more at full load, and a socket can't move, so the default still goes by devices and cores.

## Rules, one at a time

We turned off 14 rules in turn, in virtual time, on five fleets. Two harmless nudges moved the p99 gap by up to 20% and work by 12%, so that sweep can show only large effects.
It showed them for keeping near holders for replies, lingering, ranks and short batches of prompts. For four that showed nothing, we built the case that they are meant for:

| Rule | Its case | With; without |
| --- | --- | --- |
| Canaries for idle holders | Two chats, after all GPUs were eight times slower for 8 s | 7.2 to 8.8 tokens a second; 6.0 to 6.6 |
| A very early answer is believed whole | The same | The same; 6.1 to 6.5 |
| A second canary after a quick one | The same, and with 40 and 1,000 chats | The same; 7.4 to 8.1. **Deleted** |
| Batches of proofs grow with the gap | 60 layers | 2.1 frames a row; 2.4 |

The other six stay unproved either way: long prompts going along, standing queues, the cap on a trip's growth, a call's cost, the least blame and hedges' backoff. Most act only with real sockets or long prompts.

## Probation in a cold start

Every newcomer's first late call counted as a drop. An overloaded start at real width put up to 176 of 667 honest holders on probation, and now puts none (one run each).
Our first cure counted only calls that were never answered. An independent test (model-run) then held up chats with 247 ids in place of 8, which answered late and left.
Now a late call counts unless its device stays, and has done 64 pieces within 10 s.

## What is left

At 16,800 rows a second the rig's core spends about 10% each on sending calls, on taking results and on copying rows in, 25% on its pipes, and 15% on chores. The rest is spread thin.
A call costs about 21 µs of Python, most of it probably cache misses, and a reply's bundle about 15. Next we would number pieces, chain tickets and note calls in columns, so that one kernel sends a tick's calls, and let porters write rows straight to their slots.
