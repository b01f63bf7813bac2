# What could move the fleet's limit?

**Decision: compact proofs, drafts from the model's own module, one copy of a row for each device, and shared system prompts.**
All figures here are from prototypes and a simulation, made before any of these was built. The linked pages have the product's figures.

## The problem

A token is 60 round trips in a row, and at each the devices upload a sum and eight proofs: 93.5 kB at DeepSeek-V3's width.
So the collective's uplinks carry at most 15,200 tokens a second, prompts included. With chats of real length they are full, whatever the coordinators do.

## Each option by itself

The simulation has 5,000 chats of real length, free coordinators and no faults. It assumes that phones make a compact proof three times more slowly than a server core,
and that DeepSeek's multi-token module is right with chances of 0.85, 0.70 and 0.36, which are near the published ones. Two more seeds moved the first and last rows' gaps by at most 5%.

| Option | The fleet's bound, tokens/s | Mean gap, s | p99 gap, s | Reply tokens/s | Long prompts wait, s |
| --- | --- | --- | --- | --- | --- |
| None | 15,200 | 0.70 | 0.71 | 4,760 | 170 |
| [Compact proofs](../compact-proofs.md) | 28,100 | 0.72 | 0.73 | 5,540 | 10 |
| [Rounded sums](../rounded-sums.md) | 17,100 | 0.64 | 0.65 | 5,170 | 156 |
| Both | 42,200 | 0.66 | 0.67 | 6,150 | 0 |
| [The module's drafts](../multi-token.md) | 15,200 | 0.70 | 0.71 | 4,760 | 170 |
| Truncated products | 19,300 | 0.68 | 0.69 | 5,180 | 90 |
| Both roundings, the drafts, and each row sent once | 42,100 | 0.34 | 0.49 | 9,020 | 23 |

Drafts alone do nothing, because a full fleet has no room for them. With 500 chats they took the mean gap from 0.56 s to 0.24.
Sending a row once to each device changes no gap, but cuts what coordinators send from 426 to 298 Gbit/s. The best set costs first tokens, which take 5.5 s in place of 2.8.

The best set depends on much:

| If | Mean gap, s | Reply tokens/s |
| --- | --- | --- |
| Each conversation prefills the system prompt itself, which led to the setting `shared_prompts` | 0.47 | 7,290 |
| The module is right only 0.75, 0.5 and 0.25 of the time | 0.40 | 8,240 |
| GPUs hold only half a layer | 0.91 | 4,390 |
| Coordinators take 15 ms a layer | 0.64 | 5,980 |

The third row foretold why rounded sums were left out in the end.

## A correction

The first study assumed proofs in batches of 128. A model-run review found that a call holds at most 50 at real width, and ran both sizes through the real dispatcher, with emulated proofs.
Batches of 50 did 1.59 times the work, with checks as quick as before (a p99 of 0.62 s against 0.64). Batches of 128 did 1.72 times, but checks took 1.20 s.
So the product makes compact whatever call is large enough already. The review's [other findings](../compact-proofs.md#what-a-review-changed) changed the protocol.

## What was not built

Quality is the KL divergence from float32 on Granite 3.1 1B. Emulated FP8 scored 0.0154, and we took that as the limit.

| Idea | Why not |
| --- | --- |
| Using one layer's sum a layer late, to save a round trip | A KL of 0.0355 for one layer, and 3.71 for every second one |
| Dropping a quarter of the neurons | A KL of 0.075, to save 12% of a proof |
| A rounded sum now, and its remainder later | 7% off the gap, and no more capacity |
| Proving only the drafts that were kept | 1% more tokens, and a weaker promise of credit |
| A tree of drafts, with one second choice | 7% fewer tokens under load |
| A whole SNARK | Phones would have to make polynomial commitments. We did not measure that |
