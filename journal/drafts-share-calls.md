# Drafts that share calls, and where a first token's time goes

## The problem

`drafted-tenth.toml` made [5,450 tokens a second](several-cores-a-layer.md#what-it-gained), and its limit is 6,500. Of a layer's 24 ms, 20 were at the devices. Its first token took 2.0 s at p99, against 0.2.1's 1.1.

## The method

We gave `benchmarks.engine.scheduler --split` counts of each device's rows, and timers for each stage of a turn. To stand for a full machine, a call waited a random 1 ms to be read, a result 0.8 ms,
and an engine's frame 0.35 ms. **Figures are from that virtual time, one run of 12 s each, unless they name real sockets.** Runs that should be equal differ by about 2%. All acceptances are emulated, at 0.7.

## What the devices' time is

**It is the near GPUs' uplinks.** A sum takes 1.4 ms of one, so a GPU sends at most some 700 a second. Two drafts a pass make 9,000 rows a second, which fills thirteen of a layer's 33 GPUs.
The nearest three sent 645 each, and replies reached out to the twenty-first, whose round trip is 17 ms. A job also waits for the slowest of its three rows, and for three times as many hedges.
With nearly free coordinators and whole chains in a job, the scenario made 6,719 tokens a second. So 6,500 leaves a real machine almost nothing.

We had suspected proofs on the near GPUs. They get none, and hardly any on real sockets with a quarter of the fleet. On a whole machine, GPUs did make 18 to 24% of the proofs, and [a later count](figures-of-0.3.0.md#with-drafts-missed) found proofs only on those beyond 18 ms.

## Rows of one job share calls

A dispatcher placed each row as if it were alone: it avoided queues, and so made a call for nearly every row. But a job waits only for its slowest row. Seed 12001, with `kept_for_sums` at 1.5:

| A queue's weight; a call's cost in idle rows | Tokens a second | Replies' calls a second | The primary's core |
| --- | --- | --- | --- |
| 2; 0.2, as for a lone row | 6,338 | 8,766 | 0.88 |
| 3.5; 0.2 | 6,185 | 8,323 | 0.85 |
| 1; 0.2 | 6,543 | 8,749 | 0.89 |
| 1; 0.6 | 6,470 | 7,208 | 0.81 |
| **2 / n; 0.2 n, for a job of n rows** | 6,522 | 5,917 | 0.74 |
| 0.5; 2, as on a crowded network | 6,330 | 3,560 | 0.58 |
| Nearly always one call for a job | 5,675 | 2,205 | 0.46 |

So a third of the calls go, at no cost in time. On five fleets of the family (seeds 12004 to 12008, at load 0.4, with drafts in one job), replies' calls fell by 25 to 41%, and tokens changed by -1 to +4%.
A lone chat's job of seven rows took 14.7 ms in place of 16.2.

The freed core had a side effect. Engines saw room for a job for each draft, which filled the core again, so chains were split and joined in turn. Splitting now begins only with room for 1.7 times the load.
Where jobs are nearly free it is worth 11%: 7,482 tokens a second against 6,719.

| Tried | Result | Kept |
| --- | --- | --- |
| Hedge 4% of calls, not 1.5% | 6,269 against 6,338 | No |
| Smooth a device's queue over its answers, since each has jitter | 6,458 against 6,522 | No |
| A prompt's rows go to the holder that answers first, not the nearest with room | Prefill was 4 to 6% quicker. With real chats it took 28% more calls, and did 5% less work | No |
| Half as long batches for few prompt rows | On `fifth`, prefill took 0.41 s in place of 0.45, and the check 0.04 s more | No |

## How many drafts

One draft a pass made 6,000 tokens a second, two 6,430, and 2.2 made 6,591. Beyond two the yield is flat, while rows and bursts go on growing.
The bar judges queueing against the engine's idle estimate, in which a slow network hides. So on real sockets chains grew to three. On 24 VMs the bar allowed as many, and a layer then took 64 ms against 37.

Now, on a fleet that is 45% full and with more than eight chats, a draft needs a chance of 0.36. At 0.7 that is two. A sure guess, as from lookup, may still be long.
We measured it at 0.38: it cost 0 to 2.6% of the tokens in seven pairs, and first tokens came up to 0.16 s earlier. The median gap grew by 1 to 7%.
Virtual time charges nothing for packets, engines or the emulator, so we expect real machines to lose less. **No pair on real sockets has this change alone.**

Multiplying the bar by 1.6 did much the same here. But it would end all drafts on a slow network, where [they gain most](drafts-under-load.md#what-a-chain-costs).

## Why first tokens were later

Means in seconds, on seed 12001:

| | Prefill | Its check | The buffer's hold | Median first token |
| --- | --- | --- | --- | --- |
| `drafted-tenth` | 0.33 | 0.79 | 0.36 | 1.45 |
| With `kept_for_sums` at 1.5, not 3 | 0.31 | 0.51 | 0.40 | 1.20 |
| And batches of proofs that don't grow as the pool fills | 0.32 | 0.37 | 0.24 | 0.90 |
| `fifth` | 0.46 | 0.33 | 0.06 | 0.83 |
| With `kept_for_sums` at 1.5 | 0.51 | 0.23 | 0.07 | 0.78 |

**Phones made 99% of the proofs, while 167 laptops stood idle.** A dispatcher kept its largest holders for sums, three times as many as sums needed. With drafts that took in every laptop, though they got 13 sums a second.
Drafts also fill the pool, so batches of proofs grow. And they add a pass and a half to the hold. 0.2.1 paid none of the three, since under this load it sent hardly any drafts.

A margin of 2 lost on `fifth` on real sockets, so it stays 3. But it now stops at the sizes that sums have needed. By itself, that took `drafted-tenth`'s first token from 1.60 s to 1.29 at p99, and its tokens from 5,971 to 6,195 (seed 12101).
`fifth` made 2% more tokens. On three seeds of `real-chat-small`, work changed by -2 to +4%, and the p99 gap by -4 to +16%. With a looser limit on prompts in flight, a fourth pair had twice the gap.

The hold buys the gap. Without its pass and a half, a first token came 0.14 s earlier, and the p99 gap was 7% longer. Holding for only 90% of checks as well made that 0.27 s and 14%.
At 60 layers (`chains.py --network-ms 22`, seed 12031, two drafts), one pass in place of 1.5 took the first token from 9.2 s to 7.8, and the worst window from 1.57 s to 1.88. So it stays.

## A new version

`new-version.toml` had given 2.8 s on a crowded machine. On real sockets and 32 cores, cut to 55 s with its publish at 10 s, it gave **1.08 s** (seed 12102, with `kept_for_sums` at 1.5). We changed nothing for it.
In virtual time a conversation of 1,000 to 1,800 tokens takes 1.6 to 2.2 s to be read again, so [the allowance for moves](old-versions.md#at-full-size) should not grow.

## Short prompts in a wave: missed

On seeds 12011 to 12020 of `--load 0.3 --bursts`, the p99 is within twice the median on **four**, at 1.6 to 1.9. Those have no system prompt. The other six have one of 400 tokens, and are at 2.8 to 4.2.
Their wave waits 1.5 to 3.8 s for that new prefix, which is 1.4 to 2.7 medians by itself. [Unchecked pages](one-budget.md#short-prompts-in-a-wave) would save under half of that.

| Tried | Result |
| --- | --- |
| No hold for a first token that is already late | The six were at 2.4 to 3.2, so no more passed. The worst window's gap was longer on seven seeds of ten |
| A third as long batches for few prompt rows | The six were at 2.8 to 3.7 |

The aim needs the prefix to be read once for all engines, with the others following it through the layers. We did not build that.

## The engine's row: not shortened

On six cores of a shared machine, `benchmarks.engine.rows` gave 62 and 68 µs a row, and [its floor](engine-cost.md#the-roofline) 39. In a sampled profile the trunk has 15% of the time, and writing 10%.
No function of the engine's own has over 3.1%. A reply's row stays in the engine for 0.12 to 0.18 ms, which is 1% of its layer. So we changed nothing.

## The rules by which rows wait: still three

A job's own rows now wait for each other by the lone row's two prices, with no new rule. We then switched off two of the dispatcher's three gauges, on seed 12021. Cells are work a second, and the median first token in seconds:

| One dispatcher, at so many times 0.2.1's costs | As it is | Frames that lie unread don't make rows share calls | Frames that queue don't lengthen batches |
| --- | --- | --- | --- |
| `fifth`, 0.8 | 6,632; 0.75 | The same | The same |
| `fifth`, 1.6 | 4,125; 1.21 | 4,130; 1.32 | 4,236; 0.96 |
| `real-chat-small`, 1 | 9,018; 0.71 | 9,061; 0.74 | 8,863; 0.59 |
| `phones-fifth`, 1.6 | 2,431; 2.67 | 2,403; 2.66 | 2,413; 2.59 |

Neither pays here. But they were made for stalls and for [slow cores on real sockets](strained-batches.md), which virtual time shows badly, and the third for [real networks](platoons.md). We had no such runs to delete them by. They are the first to try without.
