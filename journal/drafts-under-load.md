# Drafts under load

## The problem

On 24 VMs, `drafted.toml` made 2,577 tokens a second at a p99 gap of 2.69 s, against 2,492 and 2.21 s without drafts. Nothing was full there.
All acceptances here are emulated, at 0.7.

## What a chain costs

We cut `fifth.toml` to two layers at the same load a layer, and delayed engines' frames by 3 ms and a random 3 ms more. That is much like the VMs: platoons
form, and dispatchers use half a core. The chain's length was forced, in turns of 7 s. The means of two turns each:

| Drafts a pass | 0 | 1 | 2 | 3 | 4 | 6 (one turn) | The old rule (one turn) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens a pass | 1.00 | 1.63 | 2.13 | 2.47 | 2.69 | 2.92 | 1.28 |
| A layer, ms | 27.3 | 32.4 | 36.3 | 40.5 | 45.0 | 49.3 | 29.5 |
| The same, for each token | 27.3 | 19.8 | 17.0 | **16.4** | 16.7 | 16.9 | 23.0 |
| Uplinks booked | 29% | 41% | 52% | 59% | 65% | 76% | 33% |
| A dispatcher's core | 0.49 | 0.56 | 0.62 | 0.66 | 0.69 | 0.75 | 0.54 |

So two or three drafts give 1.6 times the speed, and more give nothing. The old rule stopped drafts once a pass took twice its idle time. A slow network
brings it near that, and a chain's own rows do the rest. So drafts went on and off, and each time that they went off, every reader waited a whole pass.

## The bar

Say that a share q of a pass is spent in queues. In a closed loop, 1% more rows a pass then slow every pass by at most about q%. So a draft pays if its
chance exceeds q times the tokens that a row yields now. We compared that with a bar that follows the gap, in `benchmarks/engine/chains.py`. It now has a 32nd
of the main job's chats and uplinks, and a layer's time that is fitted to runs like the one above. One seed each, in tokens a second:

| | A network of 15 ms | Full uplinks | Full uplinks that no gauge shows |
| --- | --- | --- | --- |
| No drafts | 73 | 66.7 | 66.7 |
| 1 - idle pass / gap | 127 | 66.8 | 55.0 |
| **q times a row's yield** | 123 | 70.1 | 63.6 |

The last cell is a loss of 5%, and the p99 gap there rose from 2.7 to 4.4 s. One engine cannot tell a queue of rows from a queue of packets, short of trying.
With full uplinks that a gauge does show, it rose to between 3.0 and 3.5 s, as drafts came and went.

On the two real layers the new bar holds steadily near two drafts. But later runs, on six cores of a much busier machine, gained far less: a layer took 39 to 46 ms
with them. Two alternate pairs gave 3,376 and 3,223 tokens a second against 2,991 and 3,064, at the same p99 gap. Drafts need spare CPU at the dispatchers.

## While prompts wait

Any prompt that the window held used to count as a full fleet. Drafts save a reply dozens of passes, so now only a wait of four passes does, as the mean of all
engines: one engine in 32 without drafts would set the p99.

At first a wait counted only while the window was holding. That was wrong: it pauses now and then even before a long queue. Drafts came back at once, and the window
blamed prompts for the slower replies. Now any wait counts, and drafts return over 5 s. Work a second on two layers of `real-chat-fifth.toml`, in a world
twice as slow, with each pair run side by side:

| | Before | After, on three seeds | | |
| --- | --- | --- | --- | --- |
| No drafter | 4,145 | 4,627 | 4,232 | 3,956 |
| A drafter | 3,150 | 4,543 | 4,266 | 4,429 |

## Next door

The old gate had also protected `shoal up`, though only beyond eight chats. Without it, Granite on six cores made these tokens a second:

| Chats | 1 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| No drafts | 32 | 111 | 160, 147 | 225, 225 |
| Lookup | 34 | 98 | 164, 160 | 208, 225 |
| SmolLM2 | 33 | 88 | 110, 116 | 146, 120 |

No bar helps, since the drafter itself takes the workers' cores. So where the trunk's batch takes over an eighth of the devices' time, drafts stop beyond two chats.
That share was 0.3 to 0.7 there.

## Pacing

The buffer counted a pass as at most 2 s, and a pass with drafts takes 2.6 s there. Under the first of those bars it ran dry for over 1% of tokens, and the p99 gap was hardly better than
without drafts. It now counts up to 3 s. A chat's own record also cut its chains after a little bad luck, just when its buffer was low. The p99 gap of the worst 30 s:

| | A record weighs as much as trust at 4 hits | At 16 |
| --- | --- | --- |
| A buffer of 2 passes, gaps stretched by 0.25 | 1.62 s | 1.64 s |
| 3 passes, 0.2 | 1.60 s | 1.54 s |
| 3 passes, 0.15 | 1.57 s | **1.47 s** |

On three new seeds, with a network of 15 ms:

| | Tokens/s | Median gap | p99 gap, worst 30 s | First token, median |
| --- | --- | --- | --- | --- |
| No drafts | 71 to 74 | 2.00 to 2.02 s | 2.11 to 2.27 s | 4.3 to 4.5 s |
| Drafts | 122 to 124 | 1.24 to 1.26 s | 1.50 to 1.55 s | 8.5 to 8.6 s |

Most of the first token's extra wait is the buffer. Without it the p99 gap would be a whole pass.

## Proving only the drafts that are kept

A rejected draft's row pays 90 kB for proofs that no reply needs. With `--prove-rejected 0.05`, the benchmark's fleet proves a draft's row only once its pass has
ended and it is kept, and a twentieth of the others. One seed; each cell is with all proofs, and then with these. Multiply tokens by 32 for the collective.

| | Tokens/s | p99 gap, s | First token, s | Uplinks booked |
| --- | --- | --- | --- | --- |
| A network of 15 ms | 124, 131 | 1.51, 1.44 | 8.5, 8.5 | 57%, 48% |
| Of 1 ms | 157, 170 | 1.14, 1.09 | 6.9, 7.0 | 71%, 64% |
| Of 1 ms, with 250 chats in place of 156 | 203, 223 | 1.39, 1.28 | 6.8, 7.4 | 82%, 80% |

**It gives 6 to 10% more tokens, and does not halve the gap.** Arithmetic had promised a ceiling a third higher, but the main job is not at its ceiling, and chains
of two or three waste only a third of their rows. This flatters, too: the model's queues shrink with all bytes, while real sums would crowd the nearest GPUs as before.
The first token has no drafts under it, so it hardly moves. Later ones wait for 60 layers' proofs that start together, which the buffer hides.

Credit could stay exact in this way. A sum whose row is not proved is credited as if right, so an honest device loses nothing. The dispatcher draws the sample from
a secret, after the sums are in, and a device cannot know which drafts will be kept. A false sum is then caught with a chance of at least s, the sample's share.
If being caught forfeits more than 1/s sums' credit, cheating loses on average. For it to lose *always*, the credit of unproved sums would have to stay
provisional, and all be forfeited at one false sum. Even then, a device that lies once and leaves usually keeps that one sum's credit.

So promise 4 would become a matter of chance, or acknowledged credit could be taken back. That is too dear for a tenth, and the product proves every row.
