# One budget, and a class for batch work

## The problem

[The scheduler](one-scheduler.md) had one `Budget` in name. Inside it, prompts followed a learnt calm pace, drafts followed the busiest core, and nothing ranked one against the other.
Batches would have needed a third loop. Drafts also stopped when a dispatcher's core was 95% busy, which it nearly always is.

## The method

`benchmarks/engine/scheduler.py` plays a scenario in virtual time, with the real engine before a real dispatcher and one layer's emulated devices. The dispatcher's core is a model:
`--cpu 1` is about what 0.2.1 pays. Engines, fronts and the emulator are free, so it flatters a full machine. **Figures are from it, one run each, unless they name real sockets.**

## The design

The fleet has one load, and each kind of work has a ceiling on it. A kind gets what it lately spent, plus its share of what is left below its ceiling. No demand has to be estimated:
higher work raises the load, and the lower gives way. A long prompt's ceiling rises as it waits, which replaced the rule that stopped drafts for it.
A tenth of what each engine spends is dealt anew, which replaced the engines' agreement on a share.

A dispatcher's load is how long frames queue for it. With `--cpu 0.9`, the old gauge allowed almost no drafts, and made 4,768 tokens a second. One forced draft made 5,290, and so did the new gauge (5,282).

| Before; after | Work a second | First token p99, s: short | Long |
| --- | --- | --- | --- |
| `real-chat-fifth`, 45 s | 11,815; 12,469 | 9.1; 2.9 | 39; 36 |
| Seed 101, at load 1.5 | 4,339; 4,230 | 8.9; 6.6 | 44; 41 |
| Seed 104, at load 1.5 | 3,090; 3,193 | 8.0; **9.1** | 35; **50** |
| Seed 10103, at load 0.9 | 2,768; **2,648** | 1.1; 1.1 | 9.7; **12.7** |
| Seed 10104, at load 0.9 | 2,123; 2,140 | 2.4; 2.1 | 10.6; 8.9 |
| Seed 10105, at load 0.9 | 3,191; **2,956** | 3.8; 3.7 | 40; 40 |
| Seed 10109, at load 0.9 | 5,606; 5,630 | 1.8; 1.6 | 5.2; **6.5** |

In the first three rows only the later run had system prompts, which the benchmark lacked at first. So the budget is better where dispatchers are the limit. Elsewhere it does 0.93 to 1.03 of the work.

## The wrong guess: that dispatchers know enough

The first version read no pass's time at all, and did as well in virtual time. Then we ran `long_prompts burst --prompts 4` with Granite on four cores of a crowded machine, on real sockets:

| | p99 gap beside the prompts, s | The prompts took, s |
| --- | --- | --- |
| The window | 0.27; 0.62 in a disturbed run | 54; 79 |
| Dispatchers' reports alone | 0.73, 0.60 | 31, 40 |
| **And replies' slowdown, with a slow start** | 0.28 | 44 |

Dispatchers used to count a device once for each layer that it holds. We mended that, and they now report some 500 tokens a second there, not 12,000. But the workers share their cores,
so the fleet still seemed a tenth full when it was full. Replies' time over their idle time therefore stays, as one more input to the same load. The idle time is the one that
admission already had, so one idea of a normal pass is left where there were two. The limit on chats and the bar for drafts still use it too.

## Batch work

Each token of a batch waits for the budget as a prompt's pass does, so its pace can fall within a review. A limit on how many run would have acted only as they end.

| A batch of 1,000 beside | The chats' p99 gap, ms: without; with | The batch's tokens a second |
| --- | --- | --- |
| `fifth`, seed 10121 | 189; 191 | 127 |
| `fifth`, seed 10122, growing slowly as below | 188; 191 | 127 |
| Seed 102, at load 0.15 | 62; 62 | 1,254 |
| Seed 111, at load 0.15 | 195; 192 | 390 |

Beside `fifth` it gets about its floor. Before replies' slowdown counted, it got 576 there, for 2% of the gap. Each of its tokens is a job of one row; joining those of many chats would be the next gain.

Virtual time missed a cost on small fleets. On real sockets, a batch lengthened `smoke.toml`'s layer by only a twentieth, but its first tokens by a quarter. We infer that checks slowed faster than the release buffer learnt it.
So after the runs above, batch work was made to grow a quarter as fast beside chats. Each run had two cores of a crowded machine, on seeds 10501, 10503 and 10504:

| | p99 gap, s | Lines done in 15 s |
| --- | --- | --- |
| No batch | 0.19, 0.20, 0.20 | |
| A batch of 100 | 0.36, 0.37, 0.21 | 98, 100, 100 |
| **Growing slowly** | 0.25, 0.29, 0.16 | 50, 73, 69 |

That still misses 1.1 times on two seeds of three.

## Drafts

`drafted-tenth`, cut to 15 s, in tokens a second. The acceptance is emulated.

| `--cpu` | One draft | In its own job | Two drafts | Each in its own job |
| --- | --- | --- | --- | --- |
| 0.9 | **5,290** | 5,078 | 5,226 | |
| 0.7 | 5,667 | 5,725 | | |
| 0.5 | 6,178 | 6,389 | 6,284 | **6,591** |
| Real sockets on a quiet 32-core machine, 25 s, seed 10201 | 4,623 | 4,624 | 4,498 | |

So a job for each draft gains 3 to 5% where dispatchers have slack, and loses where they have none. It now follows their load. **6,500 tokens a second need a dispatcher at about half of 0.2.1's cost.**
In the real runs one draft took a layer to 24 ms and two to 31, so each row's cost ate nearly all that it yielded. We set the dispatchers' load from those runs, so that they get about one draft.
With that and default settings, seeds 10401 to 10403 made **4,531, 3,870 and 3,915** tokens a second, at p99 gaps of 0.12, 0.18 and 0.17 s, and median first tokens of 1.3 to 1.6 s. No token was wrong.
Those runs waited about twice as long for their host's CPUs as the ones in the table. So the aim is missed, and on one machine drafts hardly pay.

The emulated drafter read every turn's context again, and needed three cores at the lowest priority. It now keeps a conversation's KV, which we give to both versions in a comparison.
A rejected draft's `Keep` or `Drop` now travels with the next job, and not in a frame of its own. We did not time that by itself.

### Against 0.2.1

The whole `drafted-tenth.toml` ran alternately on a VM of 32 cores that ran nothing else. Each cell is `8a0946a`; `14e3db3`. The first was given the emulator's two changes and the newer emulated drafter.
No answer was wrong, no deadline missed, and no credit lost or doubled. Every run exited with 1, and **none came near 6,500 tokens a second**.

| Seed | Tokens a second | Work a second | p99 gap, s | Median gap, s | First token, median, s | At p99, s | A dispatcher's row, µs | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10901 | 3,556; 3,969 | 4,789; 5,352 | 0.178; 0.171 | 0.122; 0.109 | 1.82; 1.72 | 2.53; 2.40 | 152; 137 | 785; 647 |
| 10902 | 3,869; 4,685 | 5,217; 6,316 | 0.151; 0.114 | 0.112; 0.090 | 1.62; 1.69 | 2.21; 2.22 | 155; 124 | 559; 379 |
| 10903 | 4,090; 4,940 | 5,470; 6,602 | 0.164; 0.102 | 0.105; 0.085 | 1.20; 1.58 | 1.83; 2.14 | 164; 124 | 401; 265 |

By the medians, tokens are 1.21 of what they were, and the p99 gap 0.69. **That probably overstates the gain.** The VM's host was busy and grew quieter with each run, and the new code always ran second.
Against the old code's following run, which has the opposite bias, tokens are 1.03 and 1.15, and the p99 gap 1.13 and 0.69. The second of those pairs lost about equal CPU, and its first tokens took 0.5 s longer.
On seed 10902 the new code's market had not settled before the ramp.

## Short prompts in a wave

The aim was a first token's p99 within twice the median, on nine seeds of ten of `--load 0.3 --bursts`. It holds on **four** of seeds 10111 to 10120, and held on four of 10101 to 10110, before and after.
Those eight are exactly the seeds without a system prompt, at 1.5 to 1.8. The others are at 2.5 to 3.1.

Their wave brings a new system prompt. One chat reads it, and the others wait until it is checked, which takes as long as a usual first token. Only then do they begin.

| Tried | p99, s | Kept |
| --- | --- | --- |
| Short prompts' ceiling at 4, not 1.5 | Seed 101: 5.1, not 4.5. Seed 102: 1.2, not 1.3 | No |
| Await the prefix's last part page too, and rank its reader before other prompts | With the new budget, 0.84 to 0.99 of before on six seeds; on four earlier ones, 0.88 to 1.36 | Yes: it reads fewer tokens |
| Send the awaited prefix as a reply | 0.2 to 0.5 less on four seeds, but the gap doubled on one | No. Any two equal prompts could jump the line |

What is left is to let the others follow the reader through the layers, on unchecked pages. That would save about one median, and so only just reach the aim. A lie would then have to undo several chats.
So we first measured what sharing unchecked pages could give at best, by taking the prefix's sums as checked. Cells are a first token's p99 in seconds, and that over the median:

| Seed | System prompt, tokens | As it is | Others begin once the prefix is computed, unchecked | The wave has no system prompt |
| --- | --- | --- | --- | --- |
| 11105 | 400 | 3.5; 3.4 | 2.5; 2.4 | 1.4; 1.4 |
| 11108 | 100 | 4.6; 3.2 | 4.3; 2.9 | 3.5; 2.4 |
| 11115 | 400 | 2.8; 2.9 | 2.0; 2.0 | 1.6; 1.6 |
| 11116 | 400 | 3.3; 3.1 | 2.6; 2.4 | 1.6; 1.5 |
| 11117 | 100 | 3.1; 2.7 | 2.6; 2.2 | 1.7; 1.5 |
| 11119 | 400 | 5.0; 2.8 | 4.0; 2.3 | 3.0; 1.7 |

**We had blamed the check, but it is under half of the prefix's cost on five seeds of six.** The rest is the reading, which each of the four engines does for itself.
Sharing would save 0.3 to 1 s, once for each new system prompt, and reach the aim on one of these seeds. That does not pay for one chat's lie undoing another's tokens, so we did not build it.
The next thing to try is to read a prefix at one engine, and copy its pages to the others.

Seeds 11101 to 11110 also ran on real sockets, two at a time on eight cores of an overloaded machine. All missed, at 2.4 to 5.4 times the median. A layer took 31 to 244 ms there, so they say little.

## The engine's row

We changed nothing in it. [The profile](engine-cost.md) leaves at most 12 µs to kernels for jobs, and a step has under two rows to put in an array.

## Not done

- No run on real sockets alternated these changes alone with the code before them.
- Platoons, crowding and strain are still the dispatcher's own rules. [A wide trunk's groups](cpu-trunk.md#groups) can't take over from them, nor they from it:
  groups come from the order in which one queue is served, and were no better for a hold, while platoons relieve a queue in the network, whose order is not ours.
- The budget has not run across machines, nor at real width.
