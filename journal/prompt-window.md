# One throttle on prompts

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
more than the three times that we aimed for. The prompts were read in 62 s. On 8 cores, a prompt of 4,000 tokens on the idle fifth took 3.6 s, against 3.3 s for `e50028a`.

## What the window costs under overload

Twenty fresh seeds of the family, 8227 to 8246, at load 1.5 on 8-core VMs, one run each. Ratios are the median of each seed's ratio to `e50028a`, whose work was 0.92 of the bound.

| `lasting_slowdown` | p99 gap | Work over the bound; worst two | Work | First token, p99 |
| --- | --- | --- | --- | --- |
| **1.4** | 0.73 | 0.89; 0.46, 0.59 | 0.97 | 1.64 |
| 2.2 | 0.69 | 0.90; 0.54, 0.75 | 0.98 | 1.41 |
| 3.5, on 18 seeds | 0.76 | 0.93; 0.62, 0.75 | 0.99 | 1.40 |

Seed 8233 fell from 0.86 of its bound to 0.46. A looser limit looks better here. It stays at 1.4, since a looser one lets a lasting queue slow replies past 1.5 times calm, and was not run against bursts or real chats.
At load 0.5 the gap was 0.76 of the old one, at the same work.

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
