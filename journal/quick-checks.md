# Quicker checks and prompts, and what else was tried on the rebuilt dispatcher

*Virtual* figures come from `benchmarks/dispatch/one_layer.py`, as geometric means of paired runs: four seeds of each fifth, and 24 of the family at each load.
Changing a rule by 0.25% moved them by up to 2% of work and 5% of a p99, so that is the noise.

## The problem

On `fifth.toml` a first token took 1.35 s, half of it reading the prompt and most of the rest waiting for checks. A check took 0.24 s at the median and 0.54 s at p99.
Counting calls by kind showed why: 3% of the proofs were overdue, and nearly all of those joined the next full batch of some phone, and so took their whole time again.

## Hedging proofs

| Overdue proofs go (virtual, over the old code) | Checks' p99: `fifth`; family at 0.5; at 1.5 | The family's p99 gap at 0.5; at 1.5 |
| --- | --- | --- |
| To whoever is done soonest, with a charge for holders that serve replies | 0.71; 0.78; 0.78 | 1.12; 1.18 |
| The same, but never to those | 0.74; 0.83; 0.93 | 1.03; 1.01 |
| That, only if it is done within a batch's time | 0.76; 0.91; 0.99 | 1.16; 1.03 |
| **Never to those, and only the proofs that a reply waits for** | 0.71; 0.80 | 1.06 |

The last keeps prompts' hedges off the large devices, and let the kernels drop a column. Proofs that only queue again no longer carry the flag of a hedge, which few of them had.

## Prompts on near holders

The nearest holders took only short batches at all times, so that a long one would not keep them from replies. That sent a lone short prompt to the farthest GPUs.
Without the rule such a prompt was read in 0.49 s and not 0.66, but with real chats the p99 gap went from 0.19 to 0.47 s (virtual). The harm needs a queue, so the rule now holds only while prompts wait.

Both changes, on fresh seeds (virtual, over the old code):

| | Work | p99 gap | Checks' p99 | Reading a short prompt |
| --- | --- | --- | --- | --- |
| `fifth` | 1.01 | 1.00 | 0.68 | 0.69 |
| `small-gpus-fifth` | 1.01 | 1.00 | 0.69 | 0.78 |
| `phones-fifth` | 1.00 | 1.01 | 0.82 | 0.95 |
| `real-chat-fifth` | 1.00 | 1.00 | 0.76 | 1.00 |
| The family at 0.5 | 1.02 | 1.00 | 0.80 | 0.98 |
| At 1.5 | 1.00 | 1.04 | 0.93 | 0.97 |

On sockets: 30 s of `fifth.toml` without its outage, on 32 cores, in turn, on seeds 7300 to 7302.

| | p99 gap, s | Without the buffer | Tokens/s | First token, median, s |
| --- | --- | --- | --- | --- |
| Before | 0.250, 0.258, 0.244 | 0.52 | 3,911, 4,004, 4,060 | 1.31, 1.44, 1.40 |
| Hedges | 0.233, 0.238, 0.252 | 0.47 to 0.51 | 3,932, 4,133, 3,808 | 1.24, 1.32, 1.40 |
| **Hedges and near holders** | 0.248, 0.242, 0.236 | 0.36 | 4,085, 4,118, 4,150 | 0.97, 1.00, 1.00 |
| Hedges, and a tick that takes sums and new rows before proofs | 0.241, 0.277, 0.267 | 0.47 to 0.50 | 4,188, 3,857, 3,923 | 1.21, 1.40, 1.35 |
| Hedges, and no rest between ticks | 0.253, 0.298, 0.254 | 0.49 | 4,038, 3,780, 3,970 | 1.23, 1.40, 1.34 |

## What gained nothing

We had set out to shorten the gap. None of these did.

| Idea | Measured |
| --- | --- |
| Better estimates of pace. A GPU's sum is learned as 0.8 ms, where it is 1.5 | Given every device's true figures, the median gaps of three fifths were 0.174, 0.213 and 0.435 s, against 0.170, 0.218 and 0.434 (virtual, one run each) |
| Other values of the rules | Thirteen changes to nine rules each moved the family's median gap by under 2% (virtual) |
| Letting far GPUs prove, for fewer and larger calls | Up to 3% fewer frames, and prompts 11 to 34% slower (virtual) |
| Sharing calls when the dispatcher's own core is full: two layers on one dispatcher | 41% fewer calls, and the same 21.6 ms a layer. What the dispatcher saved, the devices lost |
| Huge pages for the heap, since cache misses were suspected | 150 to 168 µs a row with them, and 152 to 164 without, in four simultaneous pairs |

Two things explain it. At 5,000 rows a second the sums fill over eight GPUs' uplinks, so the nearest fourteen or so are in use, and their round trip, computing and sending
come to about 12 of the devices' 13 ms. And the dispatcher's profile is flat: 45% is the interpreter, 23% the kernel, and outside the sockets no line of ours has over 4%.
