# One throttle on prompts

[One budget](one-budget.md) has since replaced this window.

## The problem

Four mechanisms throttled prompts, and bursts got through them all. On a lightly loaded fleet of 12 layers, ten prompts of 4,000 tokens took the p99 gap from 0.16 to 0.42 s.
A whole window of tokens reached the first layer at once, and went through the others as one lump. The window's size came from the capacity that dispatchers report, which
counts a device at each layer that it holds: for Granite under `shoal up` it said 12,000 tokens a second, and about 500 was true.

## What we tried

The window is now a share of the fleet, which sets a pace as well. Its signal is the time that replies take at a layer, since there are thousands of those a second.
An engine without replies can't measure that, so engines watch each other's loads, in place of the keep-alives that they sent.

| Tried | What happened | So |
| --- | --- | --- |
| Start each burst at 0.4 of the reported capacity | On Granite the first 0.4 s overshot, and the p99 gap was 0.79 s against 0.08 | Start from what the fleet has been seen to carry, and double. That gave 0.165 |
| Learn the calm pace only while the share is at its least | In a test, the share left its least with replies just under the limit, and then hardly grew | Stay there until replies are within 8% of calm |
| Act fully on each fifth of a second | On a saturated fleet the share swung between 0.1 and 1.5, and work was 1,688 tokens a second against 2,237 for `e50028a` | Average three reviews, cut half as fast, and allow a lasting queue more. That gave 2,199 against 1,924, with the two sets of cores swapped |
| Hold strides to 1.2 times calm | The gap still rose to 0.38 s, from slower checks | [Stretch the gaps](release-buffer.md#when-checks-slow-down) |

The saturated pairs are single runs on four cores each, so they show only that the loss is gone within the noise.

## Results

`shoal family SEED --load 0.3 --bursts`, with a ramp of 20 s, on 8 cores of a busy machine. The p99 gap in seconds, one run each:

| Seed | 1001 | 1002 | 1003 | 1004 | 1005 | 1006 | 1007 | 1008 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 0.112 | 0.247 | 0.149 | 0.127 | 0.106 | 0.097 | 0.060 | 0.257 |
| Long prompts | 0.113 | 0.248 | 0.170 | 0.111 | 0.105 | 0.093 | 0.070 | 0.272 |
| A wave of chats | 0.126 | 0.270 | 0.145 | 0.093 | 0.110 | 0.121 | **0.092** | 0.298 |

Seven of eight stay within 1.5 times calm. On four cores, seeds 1 and 2 gave 1.35 and 1.66. A wave's replies slow the others themselves, and they are let in before that shows.
Metering chats as well would cost their first tokens many seconds, to protect a gap of a tenth of a second, so we did not.

With `benchmarks.engine.long_prompts burst`, twelve prompts of 1,900 tokens took a Granite chat's median gap from 0.039 to 0.070 s, and its p99 from 0.044 to 0.19 s. That is
more than the three times that we aimed for, but [probably the benchmark's fault](#tokens-without-text). The prompts were read in 62 s. On 8 cores, a prompt of 4,000 tokens on the idle fifth took 3.6 s, against 3.3 s for `e50028a`.

## Tokens without text

We took Granite's miss for the window's, and traced each pass. No pass was slow where the client saw most of its long gaps, and those were two or three passes long.
The chat sampled at temperature 1, and went on past its end. An end token or part of a character sends no piece, so the next gap is twice as long. One reply had 14 such tokens in 200.

The chat now has a temperature of 0.7 and no end tokens, and the benchmark counts those without text. There were none in three runs on 8 cores of a busy machine. The window did not change.

| Gap, s | Alone: p99 | Beside the prompts: median | p99 | Longest | The prompts took |
| --- | --- | --- | --- | --- | --- |
| First run | 0.051 | 0.070 | 0.084 | 0.163 | 61 s |
| Second | 0.050 | 0.071 | 0.088 | 0.167 | 65 s |
| Third | 0.053 | 0.062 | 0.077 | 0.155 | 57 s |

That is 1.5 to 1.8 times calm. Two runs with the old chat gave 1.2 and 1.5, so the 4.3 did not come back, and its cause is an inference.

In one trace, the longest pass came as the burst began. The first share is of the capacity that dispatchers report, and that wandered from 7,000 to 49,000 tokens a second
where under 500 is true. So a burst can start at 50 or at 300 tokens a second, and doubles before replies feel it.

## Under overload

At load 1.5, that first window did 0.97 of `e50028a`'s work on 20 seeds, with first tokens 1.64 times later, and seed 8233 fell from 0.86 of its bound to 0.46.
On `real-chat-fifth.toml` short prompts waited 36 s. Letting a lasting queue slow replies by 2.2 or 3.5 times, in place of 1.4, left first tokens 1.4 times later. Traces showed three causes.

| Cause | What the trace showed | The rule now |
| --- | --- | --- |
| The calm pace was learnt on an empty fleet, and never again while prompts waited. So replies' own load was blamed on prompts | Seed 8233: 27 ms was calm, 34 was too slow, and 700 chats waited before a fleet that was a third full | While a queue stands and hardly drains, the calm pace follows the real one, up to twice the idle time. This replaces the probe and the easing limit |
| Short prompts shared one pace with long ones | At the least share they got 0.38 tokens for each of a reply, and chats bring more | They have their own pace, four times the long ones'. The lanes no longer count what they owe each other |
| Each engine scaled its own share by the same signal, so differences lasted | Six engines held shares from 0.02 to 1.2 for 20 s. At the lowest, short prompts waited 16 s | Each moves toward the mean share, within a second |

`real-chat-fifth.toml` on five 8-core VMs, whose network adds 13 ms a layer, one run each:

| | p99 gap, s | Work | First token p99, s: short | Long |
| --- | --- | --- | --- | --- |
| The first two rules, up to 2.5 times idle | 0.76 | 7,889 | 14.6 | 95 |
| All three, up to twice idle | 0.79 | 7,529 | 3.4 | 51 |

Cut to two layers on six cores, its work went from 7,356 to 11,416 with the first two rules. On a crowded machine, all three took it only from 6,683 to 6,911, and short prompts from 3.4 to 1.2 s.

Twelve fresh seeds, 9100 to 9111, at load 1.5 on 8-core VMs, one run each, alternately with `e50028a`. Each seed's ratio to it:

| | Work | p99 gap | First token p99: short | Long |
| --- | --- | --- | --- | --- |
| Median | 0.98 | 0.68 | 0.96 | 1.30 |
| Worst | 0.84 | 1.32 | 1.90 | 3.1 |

The worst seed, 9106, did 0.63 of its bound against 0.74. Seed 8233 did 0.84. Seed 8227 does 0.64 against 0.61, which is all that its dispatchers report.

Bursts did not change. On fresh seeds 9140 to 9149 and 8-core VMs, the gap stayed within 1.5 times calm on eight of ten, before (worst 1.82) and after (1.90). Every miss was a wave of chats.
On 4-core VMs, where the one dispatcher is full, 13 of 20 other seeds did. `fifth.toml`, cut to three layers, had p99 gaps of 0.076, 0.090 and 0.073 s against 0.077, 0.112 and 0.071,
and first tokens of 0.92, 0.97 and 0.89 s against 0.95, 1.08 and 0.91.

What is left:

- If the fleet itself becomes slower while prompts queue, they stay at their floor until the queue stands still and the idle time is learnt anew. A test that wanted them back within 30 s was loosened to that.
- A prompt that waits for the trunk does not count as held, so a busy engine takes the fleet for calm, and its share returns to 0.4. We tried counting it, and raising no share while replies are slow.
  Bursts then held on nine of ten (worst 1.51). But the share stayed whole while no reply ran, so the next reply met all of it, and a short prompt passed a long one later. We took it out.
- Where short prompts alone fill the fleet, long ones wait over 100 s, as at `e50028a`. Their passes are in flight, but dispatchers put them behind the standing queue at every layer. [That was mended later](bugs/long-prompts-passed-at-every-layer.md).
- On `stars-fifth.toml`, six VMs gave a first token of 13 s at p99 with the first two rules. None of it was at the door: conversations are read again under the new version, and that took 10 s.

## The long lane

Serving accounts by turns, a pass each, would make every document late. So a prompt is due when it would have ended under such turns, and the first that is due is read, even
if another has begun. A chat that moves tells its new engine how long it has waited.

## Drafts

With SmolLM2, Granite made 168 tokens a second for 32 chats, against 189 without. No gauge saw that the workers' cores were full. A plain pass's time over an idle one's does
see it, so the bar now follows that too, and a drafter is not even told of a chat until drafts are wanted. One pair of runs then gave 156 against 158.

Split chains stay: a lone chat on 4 layers made 60 tokens a second with them and 45 without, at an emulated acceptance of 0.7.

## Scoring

With `echo`, a prompt went as a reply, one pass at a time. It is now read as a prompt, and pages keep their tokens' scores. `benchmarks/engine/scoring.py`, three questions, three turns, 8 cores:

| Seconds | Shoal | float32 `transformers` |
| --- | --- | --- |
| No examples | 3.2, 3.0, 2.7 | 8.5, 8.3, 8.2 |
| 400 tokens of examples | 4.9, 5.2, 5.1 | 20.8, 21.7, 21.0 |
