# Sums rounded by halves

[Rounded sums](rounded-sums.md) gained nothing on cards that lend 7 GB, since no such card has all of a row's experts. So we tried rounding each fixed half of a layer alone, with the market handing out those halves.
**It is not in the product.** It had to keep its KL under FP8's, pass a second review, and win on sockets. It did the first, and wins much in virtual time. On sockets, even an emulation that flatters it gained nothing.

[The patch](rounded-halves.patch), on `d3e627dd`, has a NumPy specification with its prover and checker, tests that lie to it, the benchmarks and the emulation. **Nobody else has reviewed its proof.**

## The recipe

A row's total is the sum of its two halves' sums. Each is shifted right until its largest magnitude has `BITS` bits, and then stands for the middle of its step.

The earlier recipe took its step from the inputs to `down`, so every sum had to declare their length, and the dispatcher had to hold that against the proofs. Here **the rounded values certify their own step**, because they are rounded down.
If every true value lies in its claimed step, the true peak has `shift` more bits than the claimed one. So a reader only checks that the claimed peak has `BITS` bits, or that the shift is 0.

The rest is a [compact proof](../docs/compact-proofs.md) of the remainders, for many halves, under a nonce that is drawn once they are all in. Its keyed residues are the terms from the pieces' proofs.

| A lie | Why it fails |
| --- | --- |
| Another value | Its remainder is outside the step |
| Well rounded, but by another shift | Its peak has the wrong number of bits |
| More low zero bits than the sum has. A device declares them, to shrink the table of counts | The proof shows that the claimed sum equals the true one modulo `P`. Both fit 56 bits, so they are equal. Declaring fewer changes no result |
| A shift that wraps around `P` | The claimed sum must fit 56 bits |
| No proof, or a failed one | Not built. The rows must be summed exactly elsewhere, and compared |

A half that drops over 17 bits has no table of counts, and goes exactly. That was 15 of Granite's 196,427.

## Quality and size

Granite was scored on 4,096 tokens of text that no recipe was tuned on, by `benchmarks.model.halves_quality`. Sizes are at 7168 x 2048, on Gaussian weights, by `halves_costs`.

| Sums | KL | Perplexity | Top-1 | A half, kB |
| --- | --- | --- | --- | --- |
| Exact | 0.0066 | +0.53% | 95.9% | 17.3; a whole row's is 17.9 |
| **Halves of 7 bits** | 0.0076 | +0.62% | 95.7% | 6.0 (derived) |
| Halves of 6 bits | 0.0120 | +1.18% | 95.0% | 5.1 |
| *Emulated FP8* | *0.0159* | *+1.14%* | *94.0%* | |
| Halves of 5 bits | 0.0281 | +2.65% | 91.9% | 4.2 |
| Halves of 4 bits | 0.1002 | +9.09% | 86.7% | |

Six bits pass, but use most of the margin, and cost over the 1% of perplexity that an import is allowed. **A product should take seven.** The runs below charge six, which flatters them.
A proof for 16, 64 or 128 halves takes 137, 143 or 149 kB. So a card with a whole layer would send 12.5 kB a row in place of 17.9, or 14.3 with seven bits.

## In virtual time

This is `HALVES=MODE python -m benchmarks.dispatch.one_layer --seconds 10`, on seeds 51001 to 51003. The real dispatcher runs, and its CPU is free. Devices send exact sums, and are only charged for rounded ones and for a proof of each 128.
A device with a half is taken to have all of a row's picks in it. Proving takes no time, no check waits for it, and the dispatcher neither asks for it nor checks it.

| Scenario | Sums | Median gap, s | p99 gap, s | Work over the bound | Frames a row |
| --- | --- | --- | --- | --- | --- |
| `fifth` | Exact | 0.166, 0.171, 0.169 | 0.20, 0.29, 0.29 | 0.56, 0.52, 0.52 | 2.3 |
| | Halves, each proof in one lump | 0.168, 0.173, 0.165 | 0.22, 0.22, 0.22 | 0.55, 0.53, 0.56 | 2.3 |
| | Halves, proofs in small parts | 0.152, 0.157, 0.153 | 0.18, 0.24, 0.24 | 0.61, 0.56, 0.57 | 2.3 |
| `small-gpus-fifth` | Exact | 0.211, 0.216, 0.208 | 0.33, 0.35, 0.33 | 0.51, 0.49, 0.51 | 3.6 |
| | Exact, placed by halves | 0.234, 0.244, 0.229 | 0.41, 0.42, 0.41 | 0.44, 0.43, 0.46 | 4.0 |
| | Halves, in one lump | 0.181, 0.184, 0.178 | 0.24, 0.25, 0.25 | 0.57, 0.57, 0.59 | 3.8 |
| | Halves, in small parts | 0.163, 0.157, 0.163 | 0.26, 0.19, 0.26 | 0.61, 0.65, 0.62 | 3.8 |
| `real-chat-fifth` | Exact | 0.161, 0.162, 0.153 | 0.19, 0.19, 0.18 | 1.60, 1.61, 1.62 | 1.0 |
| | Halves, in small parts | 0.162, 0.166, 0.154 | 0.19, 0.20, 0.19 | 2.00, 1.97, 1.97 | 0.8 |
| The same, with 7 GB | Exact | 0.200, 0.197, 0.187 | 0.25, 0.24, 0.23 | 1.46, 1.45, 1.45 | 1.8 |
| | Halves, in small parts | 0.158, 0.153, 0.141 | 0.19, 0.19, 0.17 | 2.15, 2.16, 2.21 | 1.2 |

- **Where uplinks are the limit, it is a large gain:** a quarter off the small cards' gap, and half as much work again with real chats.
- **A proof must leave in small parts.** One lump holds a card's uplink for 12 ms, which takes all of the median gap's gain on `fifth`, and two fifths of it on small cards.
- **Halves without rounding lose a tenth.** Today a small card takes nine slices, the hot ones first, so some rows need only one card. With halves nearly every row needs two.

## On sockets

The same emulation ran in whole clusters, with a real market that was made to hand out halves. The scenarios were cut to a ramp of 12 s and 15 timed seconds, without the outage. They took turns on a 32-core machine, on seeds 51101 to 51103. Every token and credit was right.
**The host was not quiet,** least of all on the first seed. Its CPUs waited 597, 123 and 61 s in each pair of exact runs, and 166, 54 and 21 s in the runs with halves.

| | `fifth` | `small-gpus-fifth` | The same, with halves in small parts |
| --- | --- | --- | --- |
| p99 gap, s | 1.63, 0.37, 0.33 | 0.68, 0.33, 0.36 | 0.51, 0.44, 0.39 |
| Median gap, s | 0.565, 0.315, 0.279 | 0.473, 0.306, 0.315 | 0.335, 0.343, 0.306 |
| Tokens a second | 1,660, 3,112, 3,514 | 1,941, 3,133, 3,056 | 2,657, 2,673, 3,086 |
| A layer's time at the devices, ms | 18.3, 14.7, unknown | 20.8, 17.5, 18.0 | 16.8, 16.7, 16.1 |
| Packets from devices, a row | 1.3 | 1.9 | 1.8 to 1.9 |
| A dispatcher's row, µs | 221, 181, 176 | 262, 207, 216 | 222, 223, 210 |
| The busiest dispatcher's cores | 0.59, 0.81, 0.87 | 0.75, 0.93, 0.92 | 0.87, 0.85, 0.92 |
| The busiest emulator's | 0.58, 0.87, 0.89 | 0.76, 0.96, 0.95 | 0.91, 0.91, 0.97 |

On the calmest seed the p99 gap was 1.19 times `fifth`'s and the median 1.10, where the aim was 1.05. Tokens a second were as without halves.
The devices' part fell by 1 to 2 ms, but dispatchers and the emulator were full. Both pay by the call, and **halves make sums smaller, not fewer.**
The emulator's limit is the bench's, and charging halves adds a little to it. So these runs show no win, but they don't show that there could be none.

`drafted-tenth` and `real-bytes` were not run. The emulation can't speak for the second, where the real bytes are the cost. There today's kernels read two halves in 5.8 µs, and an exact row in 5.5. Adding them takes 13 µs more.
Checking their proof should add 14 to 28 µs a row, going by compact proofs of that width before the kernels were made quicker. Against that, 5 to 13 kB fewer cross the dispatcher. So we expect no gain in its CPU (derived).

## What else it would cost

- A device that sends exact sums must keep the halves apart. So one with slices of both sends two, as does every worker under `shoal up`.
- A dispatcher must round exact parts, keep rounded halves until their proof comes, and sum them again elsewhere if it doesn't. A token's release and a call's credit wait for that proof.
- A card spends 0.2 to 0.55 ms of a core to prove each half.

## When to try again

Once a dispatcher and the emulator have CPU to spare on `small-gpus-fifth.toml`, run the patch's emulation again, on a quiet host. It takes minutes, and bounds the gain from above.
Try real chats on small cards first. They gain the most, and there the calls a row fall by a third.
