# One scheduler, and one draft a pass

## The problem

Five loops in the engine each read a pass's time: the window on prompts, the limit on chats, the bar for drafts, the comparison with other engines, and the release buffer.
What was called the scheduler mostly committed results. And under the main job's load, a drafter that is right seven times in ten gained nothing.

## Why drafts gained nothing

We took the chains to be too long. A trace showed that **there were no drafts at all**: a pass yielded 1.00 tokens throughout.
The bar rose with the fifth power of the fullest gauge, and passed 0.7 once dispatchers used 0.88 of their cores. They use about that much without drafts.

Now the budget says how many drafts a pass may have, and the bar only says which guesses are worth a row. The number falls from six to one, stays there until
something is 93% full, and reaches none at 97%. A chat carries its fraction from pass to pass, so all readers slow down alike and by degrees.

This is that change alone, on a quiet 32-core machine. The scenario is `fifth.toml` halved to six layers, with an emulated acceptance of 0.7, cut to 30 s.
The two versions ran alternately on seeds 9321 to 9323, both with a trace of each token's times. No token was wrong.

| | Before | After |
| --- | --- | --- |
| Tokens a second | 4,152, 4,243, 4,258 | 4,488, 4,477, 4,479 |
| p99 gap, ms | 130, 122, 120 | 116, 117, 118 |
| Median gap, ms | 108, 106, 106 | 102, 102, 102 |
| First token, median, s | 0.73, 0.71, 0.68 | **0.98, 0.97, 0.98** |
| First token, p99, s | 1.05, 1.02, 0.94 | **1.52, 1.38, 1.52** |
| A layer, ms | 17.5, 17.1, 17.1 | 20.1, 20.1, 20.2 |
| Tokens a pass | 1.0 | 1.3 |
| Uplinks in use | 39% | 44% |

So it gives 6% more tokens and a gap that is 4% shorter, and a first token takes 0.3 s longer. The median check takes 0.1 s more, and drafts also lengthen the buffer.

A whole draft would yield 1.7 tokens a pass. The budget settled at about 0.4 drafts, with the uplinks under half full, so we infer that the dispatchers' cores held it there.
A dispatcher's share of its core overstates how full it is, since it batches more as it falls behind. How long frames queue for it would be the better gauge, and we have not tried that.

## A job for each draft

In virtual time, with `benchmarks/engine/chains.py --seconds 60` on seeds 9331 and 9332, and with splitting forced on:

| | Tokens a second | p99 gap, s | Jobs a token |
| --- | --- | --- | --- |
| **A chain is one job** | 154.1, 154.7 | 1.09, 1.10 | 0.50 |
| A job for each draft | 157.7, 155.9 | 1.08, 1.06 | 1.35 |

That is 2% for nearly three times the jobs, in a model where jobs are free. Real dispatchers pay by the job, so chains are still split only on a nearly idle engine.

## The shape

`Scheduler` has `schedule`, `update` and one `review`, which fills one `Budget`. The door and the drafts spend that, and a chat has one `Status`. This changed no behaviour.

The budget still has three estimates inside it, and we did not build a version with one. These are our reasons, from earlier measurements:

- **Prompts can't be paced by what dispatchers report alone.** For Granite next door they reported [24 times the true capacity](prompt-window.md#the-problem).
- **One idea of a normal pass can't serve both limits.** The main job's pass is already near twice an idle one. A limit that lets it read prompts would let a burst double a light load's gap.

Platoons, crowding and strain are also still three rules of the dispatcher, and there is no class for batch work.

## Short prompts in a wave

We aimed for a p99 within twice the median on `shoal family SEED --load 0.3 --bursts`, and changed nothing for it. That wave's chats all come in one instant.
On seeds 9310 to 9319, their prompts alone take 0.6 to 2.7 s of all the spare uplinks, and 1.5 s at the median (derived). Whoever comes last waits that much longer in any order.

## The engine's row

We counted the bytecodes that the engine runs for a job, in `chains.py` with 12 layers and no drafts. There are 1,119. Taking the answer and the verdict has 200, making the batch 147,
sending the job 126 and committing 85. As in [the timed profile](engine-cost.md), no part is worth a kernel by itself, and we changed none.
