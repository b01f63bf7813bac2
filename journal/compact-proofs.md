# Compact proofs

Under chats of real length the fleet's uplinks are full, and four fifths of a row's bytes are proofs. A proof's values have about 19 bits,
of which the model needs six. [The manual](../docs/compact-proofs.md) has the protocol that sends only those, and its figures.
Unless a table says otherwise, the runs here shared a crowded machine, so trust their bytes and their virtual time more than their microseconds.

## The options

A prototype compared these at 7168 x 2048 with Gaussian weights, and on Granite 3.1 1B, where emulated FP8 had a KL of 0.0154 and the exact recipe 0.0042.

| Option | A row, kB | KL | Verdict |
| --- | --- | --- | --- |
| Exact proofs | 93.5 | 0.0042 | Kept for small calls, claims, devices next door and old versions |
| Coarser inputs and weights | 18% less | 0.0154 | It uses all of FP8's allowance |
| A quarter of the neurons dropped | 12% of a proof less | 0.075 | A key covers all neurons, so it can't check a subset |
| Truncated products | 73.6 | 0.0078 | The fallback, since it needs no new cryptography |
| **Rounded accumulators, with a proof of the rounding** | 52.8, in calls of 50 | 0.0066 | Built |
| Rounded sums too | 33.5, in calls of 128 | 0.0081 | [Tried later](rounded-sums.md), and left out |

High bits with an approximate check would let one wrong value hide in the others' rounding. Witnesses that return only a fingerprint would let two devices collude.

## What a review changed

A model-run review of the prototype found these, and the product has each fix and a test for it.

- With the nonce known before the inputs, ten of ten forgeries passed, since the work is not hashed. So each call draws its own nonce last, hedges too.
- Two scripts gave a zero gate different shifts. The rule is now a comparison that is exact in float64.
- A challenge of zero failed an honest prover, which divided by it. The prover now divides nowhere, for one more multiplication in eight.
- Counts had many encodings, and the scratch had no bound.

The product is stricter than that review in three ways. Counts are sent only for the shifts that the call has. Each shift's counts must have their own total,
whose mean the dispatcher knows, so no means are sent. And a rounded value may have 31 bits with its sign, and not 32.

## Choices

**The proof is made from the packed exact proofs,** in a step of its own. Unpacking them again is a small part of the proving. In return the CUDA backend needs nothing,
and a receipt keeps exact proofs for its claim. The step runs on the worker's event loop, where it takes about as long as the largest call that is computed there.

**A nonce is an offer.** A worker without C kernels, or whose prover fails its known answer, sends exact proofs. The first byte tells the kinds apart.

**A slice says that it is rounded, and the work does not.** So keys, claims and the reference need no second source. It says so by a longer `layout`, which a native worker
of 0.2.1 refuses. A browser of 0.2.1 would not notice, and would be barred for its sums. So a hello names its arithmetic, and both the market and the dispatcher heed that.
A real worker of 0.2.1 served the old version through a publish, and then showed the reason why it was idle.

**`shoal model toy` stays at revision 1,** so that a seed gives the version that it always gave. The bench asks for revision 2.

## The prover's roofline

A leaf costs 8.5 multiplications in the field and about ten additions: some 620 operations on lanes, or 77 instructions with AVX-512. At two of those a cycle and 3 GHz,
which is what a shared core gives, that is 13 ns a leaf, or 53 µs a piece (derived). One C type holds one, four or eight elements, so every path has the same source.

| µs a piece, in calls of 64 | |
| --- | --- |
| The prototype, in scalar C | 236 |
| Portable C, with 128-bit products | 221 |
| AVX2 | 108 |
| AVX-512 | 71 |
| WebAssembly in Node, one lane | 353 |
| WebAssembly, two lanes. It lost: each product needs two shuffles | 439 |

A phone takes 3 ms to upload that piece, so a quicker prover would gain little. In the browser its expert takes 2.4 ms.

## How large a batch is

I expected the threshold of 16 to be enough. But a phone's batch was sized by time, at 14 exact proofs, so phones never reached it, and never learned that they could be quicker.
Now a batch grows with the pool's fullness, from what already waits. Nothing waits longer for it to fill, and a pool under half full has the batches that it had.
A call for proofs alone also has its own limit, since it has no sums: 150 pieces at real width, where other calls have 50.

These are single runs of `benchmarks.dispatch.one_layer` for 6 s, in virtual time, with no outage. Work is a share of the bound.
The first fleet has a layer of `real-chat`. The second is `phones-fifth` with four times its chats.

| | Real chats: work | kB a row | Median check, s | Phones: work | kB a row |
| --- | --- | --- | --- | --- | --- |
| Exact proofs | 1.01 | 101 | 0.27 | 1.13 | 130 |
| Compact, with the old batches | 1.23 | 77 | 0.26 | 1.26 | 107 |
| Up to twice as large, and 128 at most | 1.45 | 61 | 0.43 | 1.39 | 99 |
| Three times, and 128 | 1.53 | 59 | 0.59 | 1.42 | 101 |
| **Three times, and 64** | **1.56** | 61 | 0.51 | **1.44** | 101 |
| Five times, and 64 | 1.62 | 63 | 0.62 | 1.47 | 99 |
| Five times, and 128 | 1.62 | 59 | 0.83 | | |

With 128, phones took about 73, which is padded to 128, and their uplinks were a quarter idle. Five times gains 4% more, but checks then take longer still, and I had no whole cluster's gaps to judge that by.

**Sums are now the limit.** With real chats the GPUs are full, and laptops take rows at four sums each. Without GPUs, sums are two thirds of a row. More needs rounded sums.

Below half load the gain is unsteady. Two runs of `fifth` had rows of 65 and 93 kB, as the proofs went to laptops or to phones, which stay under 16.

## Runs that went badly

- `row_bytes` once gave 62 kB a row and fewer rows than 0.2.1, at 717 a second against 929. Simulations shared its four cores, on which 36 devices had to prove.
- The black-box check's first run with colluders failed. No lie passed, among 7,515 right compact proofs and 14 false ones. But on four cores of a machine
  with a load of 86, three short chats took over 8 s, and no chat with tools or choices completed. At the toy's width a compact proof is larger than an exact one,
  and the check's thin links charge real bytes.
- A second run of that seed, at a load of 70, failed on time too: one error came 0.6 s late, and one 504 had no fault to excuse it. Again no lie passed.
  The colluders add three processes every 15 s.
- Three later runs of `row_bytes` gave 56.5, 62.5 and 72.6 kB, at 832, 586 and 368 rows a second, as other work took more and more of its cores. 0.2.1 kept 864 to 915 between them.
  So **devices that are short of processors, and not of uplink, do less with compact proofs.** A dispatcher does not yet tell those apart.

## At first a whole cluster showed no gain

`real-chat` on four layers, with one coordinator on 24 of 32 cores, ran for 45 s, which is half the usual time. 0.2.1 alternated with 5bbc3bc, which had compact proofs on
and not yet the row's kernels. No answer was wrong, and no credit was lost or doubled. Cells are 0.2.1, then 5bbc3bc.

| Seed | Work, tokens/s | Long prompts' first token, p99 s | p99 gap, s | Share of uplinks | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- |
| 9401 | 5,264; 5,798 | 45; 47 | 0.21; 0.15 | 0.33; 0.20 | 507; 448 |
| 9402 | 4,916; 6,441 | 51; 41 | 0.15; 0.19 | 0.31; 0.23 | 481; 567 |
| 9403 | 6,734; 10,621 | 47; 29 | 0.11; 0.21 | 0.42; 0.41 | 390; **9** |

The last pair can't be compared, since only its second run had a quiet host. A token took 38 to 46% less of the uplinks, but those were never full.
In the quiet run the busiest dispatcher was, at 0.96 of a core. So this fleet gains from compact proofs only once a dispatcher's row is cheaper.

The row's kernels were not enough either. These runs are of `real-chat-small.toml` for 50 s, on 32 cores that ran nothing else, with seeds 11481 to 11483. Only the setting differs.

| At ca072f8 | Work, tokens/s | Median gap, s | Share of uplinks | Busiest dispatcher | CPU withheld, s |
| --- | --- | --- | --- | --- | --- |
| Exact | 10,844; 10,615; 11,633 | 0.080; 0.082; 0.071 | 0.65 to 0.70 | 0.97 | 99; 34; 5 |
| Compact | 10,276; 11,753; 10,525 | 0.101; 0.082; 0.094 | 0.38 to 0.43 | 0.94 | 38; 2; 7 |

## Why they are the default

[A split cell](several-cores-a-layer.md) gives proofs a core of their own, and then they paid. In single pairs on that machine, work went from 12,222 to 13,643 tokens a second with real chats,
and from 6,383 to 6,778 on `speed/phones-overloaded.toml`. The median gaps were no longer. [The manual](../docs/compact-proofs.md#what-they-gain-and-cost) has three pairs against 0.2.1.

This is their share by itself, on the final code: `real-chat-small.toml` for 20 s without its outage, alternately, with seeds 11521 to 11523.

| | Work, tokens/s | Long prompts' first token, p99 s | Short ones', median s | Share of uplinks |
| --- | --- | --- | --- | --- |
| Exact | 12,669; 12,570; 12,721 | 13.2; 13.3; 12.0 | 1.28; 1.29; 1.27 | 0.75 |
| Compact | 14,591; 15,465; 14,931 | 10.5; 8.4; 10.0 | 1.32; 1.31; 1.29 | 0.50 to 0.53 |

In one pair of 15 s on `speed/phones-overloaded.toml`, 0.3.0 did 6,547 tokens a second and 0.2.1 did 3,426. Dispatchers were full in both.

The black-box check could pass without any colluder having reached a compact proof, so it now requires that. Seed 11484 passed, with 14,788 right compact proofs and six of colluders.

I suspected the cost of checking. But that was 14% of the standby's time. Sockets took 31%, and most of the rest is also paid for each call. So I looked for calls to save.
These are in virtual time, by `dispatch.one_layer` and `engine.scheduler`, with one or two seeds:

| Change | By itself | Verdict |
| --- | --- | --- |
| A prompt's row may queue at a near holder, while that still answers before a usual one | Laptops got 43% fewer calls for sums. Work rose by 2%, or by 6% with a busy dispatcher. On `fifth` a row went from 95 to 81 kB | Kept. Bursts had spilled to laptops, at four sums a row, just before GPUs came free |
| Full batches of a long prompt's rows under strain | 17,103 tokens a second, against 17,110 | Dropped |
| Batches of 128 for holders that can fill them, and 64 for the others | 2% fewer bytes and 4% fewer calls, and the same work | Dropped |

**The aims were 1.7 times 0.2.1's work, and 0.4 of its long prompts' wait. The medians are 1.55 and 0.49.** Short prompts' first tokens took 9% longer at the median, at that higher load.
Nothing was quite full: uplinks were at 0.5, the busiest dispatcher at 0.9 and engine at 0.7. Engines saw a load of 0.72 to 0.87, which is about where their budget first holds long prompts back.
With a dispatcher at a third of its cost and a free engine, `engine.scheduler` gave 20,000 tokens a second. The next things to try are a higher first ceiling for long prompts, and cheaper calls.

## A row travels once

A call always could name several experts for one row. But a batch took one slice's queue after another, so a laptop got the same row once for each of its slices.
Now a row takes along all its queued proofs that the holder can make. No message changed. These are the kB that coordinators send for a row, in `one_layer`, on one seed:

| | Real chats, exact proofs | Real chats, compact | `fifth`, compact |
| --- | --- | --- | --- |
| Before | 53.7 | 55.1 | 56.1 |
| With the row's proofs in slices that have waited for this holder | 48.2 | 54.8 | 50.8 |
| That, and rows with several such proofs go first | | 53.7 | |
| **With those in all of the holder's slices** | **45.8** | **51.8** | **49.7** |

On three new seeds it saved 6 to 7% with real chats, for 0.2 to 1.1% less work, and 1 to 12% on `fifth`, `small-gpus-fifth` and `adjacent-hot`. A model had promised 30%.
It started from nine copies a row, or 65 kB, where one slice's proofs already shared a copy. And phones, which hold one slice, make most of the proofs.

## Not measured

No whole cluster has filled its uplinks with compact proofs.
In virtual time a lone chat's median gap moved by -2 to +3%, and `fifth`'s short prompts took -1 to +6% longer to be read, with checks 3 to 9% quicker (three seeds).

## What the emulator charges

It has always charged what the toy's uniform weights would take at full width, which is 101 kB a row. The 110 kB of the bound is only a yardstick, and Gaussian weights take 93.5.
A compact result is charged by the same method: the exact values' bytes less the bits that are rounded off, plus counts, messages and blend at full width.
A test holds both to real frames. Proving is charged at 0.25 ms for 4,096 leaves, padding included, and three times that on a phone.

## On a whole cluster, before the last changes

This is `scenarios/real-chat-small.toml` on 32 cores, cut to 45 s, with the two releases run alternately. The gain is that of all changes in 0.3.0, [split cells](../docs/dispatch.md) included.

| version; seeds 11511 to 11513 | work, tokens/s | gap, s | first token, s | for long prompts, s | share of uplinks |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 14,981, 15,234, 13,285 | 0.07, 0.07, 0.07 | 2.2, 2.1, 1.9 | 13, 11, 15 | 0.47 to 0.52 |
| 0.2.1 | 9,379, 9,844, 9,680 | 0.16, 0.10, 0.09 | 2.1, 1.7, 1.7 | 22, 27, 26 | 0.59 to 0.60 |
