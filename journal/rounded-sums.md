# Rounded sums

With [compact proofs](compact-proofs.md), a row's exact sum is a third of its bytes, and all of what a token waits for. A sum has about 19 bits a value, of which the model needs six.
So we tried rounding sums too. **They are not in the product.** They add 31% to a full fleet's work if its GPUs hold whole layers, and nothing if they lend 7 GB, as the commonest cards do.
[The patch](rounded-sums.patch) has a NumPy specification, its tests and the benchmarks. It has had no second review.

## The recipe

Only a row's total is rounded, so that its bits don't depend on who shared the row. The step is the power of two nearest to twice the length of all the row's inputs to `down`.
A device with all eight experts sends the rounded total, and later proves 128 such totals by one compact proof. Devices that share a row must send exact sums, and the dispatcher rounds.

A model-run review of a first form found four flaws. The patch has each fix, and a test for it.

| Flaw | Fix |
| --- | --- |
| The step is unknown until the row's proofs arrive, and a proof passes a false one | Each sum declares its inputs' squared length and least shift, as integers. They are held against the proofs |
| An honest sum that drops over 17 bits has no table of counts | It goes exactly. That was 10 of Granite's 98,304 rows |
| A value that is too large by a multiple of about 2^61 passes | A rounded value and its dropped bits fit 31 bits |
| A liar can withhold the proof, and a failed one names no row | The rows are summed exactly elsewhere, and compared |

## What they gain and cost

| | Exact sums | Rounded | Method, under `python -m benchmarks.` |
| --- | --- | --- | --- |
| A sum at 7168 x 2048 | 17.8 kB | 5.7 kB | `model.rounded_sums sizes`, on Gaussian weights |
| Its share of a proof for 16, 64 or 128 | | 8.2, 2.3 or 1.2 kB | The same |
| Granite's KL against float32 | 0.0068 | 0.0081 | `model.rounded_sums quality`, on 4,096 tokens of new text. Emulated FP8 has 0.0162 |

The fleet's figures are of `dispatch.one_layer --rounded-sums` on a layer of `real-chat-fifth.toml` without its outage, in virtual time, for seeds 11497 to 11499. Both sides have compact proofs.

| GPUs lend | Sums | Work over the bound | kB a row | Median gap, s | p99 gap, s |
| --- | --- | --- | --- | --- | --- |
| 12 GB | Exact | 1.58, 1.60, 1.59 | 60 | 0.158, 0.155, 0.167 | 0.19, 0.19, 0.20 |
| | Rounded | 2.06, 2.09, 2.09 | 44 | 0.161, 0.158, 0.174 | 0.21, 0.20, 0.23 |
| 7 GB | Exact | 1.42, 1.41, 1.45 | 79 | 0.196, 0.196, 0.208 | 0.24, 0.25, 0.26 |
| | Rounded | 1.43, 1.43, 1.45 | 78 | 0.194, 0.194, 0.206 | 0.25, 0.25, 0.26 |

These flatter rounded sums. The real dispatcher runs, but devices send exact sums and are only charged the smaller size. No check waits for a sum's proof, and making it takes no time.

I expected a shorter gap, since a GPU uploads a rounded sum 1 ms sooner. It grew instead, probably because the GPUs' spare time went to proofs, behind which replies then queued.

## Why they stay out

- They had to win with GPUs of 7 GB too. There hardly any row is whole at one device.
- A whole cluster with compact proofs leaves half of its uplinks unused, so it could not yet show the gain.
- They need a third recipe, a new kind of call, a declared extent on every sum, and a dispatcher that keeps rounded totals until their proof comes.

Later we [rounded each fixed half of a layer](rounded-halves.md), so that a card of 7 GB has a whole part.
