# Sparse attention

## The problem

DeepSeek V3.2 and GLM-5 attend to only 2,048 positions. A small **indexer** scores every position, and the best are chosen. GLM-5.2 and 5.3 have one in about every fourth layer, and the layers between reuse its choice.

A choice is discrete. If two machines differ in the last bit of one score, they attend to different tokens, and the reply is no longer the reference's.
The indexer also has a cache of its own, which must be shared, mirrored and rolled back with the rest.

## The score

| Option | For | Against |
| --- | --- | --- |
| Floats, added in a fixed order over the heads | The least work on a CPU | Every other implementation must keep that order, and NumPy could not use BLAS |
| **Integers:** 8 bits for queries and keys, and 16 for the heads' weights | Any order gives the same sum, as everywhere else in the trunk | The sum needs doubles |

Eight bits after a rotation are finer than the FP8 in which DeepSeek runs its indexer, and leave room for kernels that multiply bytes. Ours still use the 16-bit product.
The key's LayerNorm needs no new step: the importer takes the mean out of the weights, and an RMSNorm and a bias remain.

Of equal scores the earliest wins, as in the deterministic form of `transformers`. Ties are real, since a ReLU gives many zeros.
C finds the lowest chosen score by bisection on its bits, in 32 counting passes that vectorise. That picks exactly 2,048 valid positions even from NaNs, which an abandoned pass can meet.

## Where a choice waits for the layers that reuse it

Between two layers a row is away at the devices, and the trunk keeps nothing of it but its slot.

| Option | Cost |
| --- | --- |
| In the KV cache | 8 kB for each position, against 0.6 kB a layer now, and all of it mirrored |
| Choose again in each layer, from a cached query | The scoring that reuse was meant to save |
| A new part of the arena, and of each step | Another argument through both kernels, the reference, the sweeps, the importer and the drafts |
| **After the row's hidden state, as floats** | 8 kB more for each row in flight |

Whatever moves or discards a row's state now does the same to its choice. So the engine has no line about sparse attention.

## The cache

An indexer's keys are one more entry in the list of layers' caches, 136 bytes a token. Pages, exports and mirrors follow from that list.

Dense attention interleaves the keys of 16 tokens, so reading one token there touches 9 kB. With 2,048 scattered positions among 32,000, that would be 12 MB a row instead of 1.2 MB (derived).
So a sparse model keeps each token's key in one piece. A row copies its chosen keys into scratch pages of the dense layout, and the dense kernels run on those unchanged.
Short contexts take the same path, and give the bits of dense attention.

## What a row costs

`benchmarks.model.sparse_attention` times one layer at the true widths, with random weights, and so with scattered positions. Batches had 32 rows of different chats.
It ran once on a quiet AMD EPYC with only AVX2, on one core. Cells are ms a row, the median of nine alternating rounds.

| Widths | Position | Dense | With an indexer | Reusing a choice |
| --- | --- | --- | --- | --- |
| DeepSeek V3.2 | 1,300 | 7.7 | 7.8 | 7.7 |
| | 8,000 | 30.1 | 11.5 | 10.2 |
| | 32,000 | 118.8 | 15.7 | 10.5 |
| GLM-5 | 1,300 | 5.1 | 5.6 | 5.3 |
| | 8,000 | 17.6 | 7.6 | 6.8 |
| | 32,000 | 60.6 | 9.3 | 6.9 |

So at 32,000 positions a row is 7.6 and 6.5 times cheaper. At the main job's 1,300 it gains nothing, and costs up to 9% more.
On 16 virtual cores the gains were 6.5 and 5.8 times, and 2.8 and 2.6 for a lone row, which mostly waits for the weights.

The dense column gives 3.6 µs for each of DeepSeek's positions. At that rate 2,048 positions and the projections take 10.4 ms, so copying the chosen keys costs next to nothing.
The indexer takes 0.16 µs a position for 8,192 products, about the rate of attention's own. Only byte products could make it much faster.

The trunk's queue had weighed a row by its whole context. It would have cut batches at 32,000 positions to 3 rows, where 21 now go.

## Against `transformers`

Our first comparison seemed to fail. On tiny random checkpoints that choose 64 of up to 281 positions, the logits' median error was 3 to 4% over the first 64 positions, and 7 to 15% after them.

The cause was no bug. Rounding swaps a position or two at the cut. A trained indexer puts unimportant positions there, but a random one knows nothing of attention, so each swap may drop the most important.
A wider limit would have hidden real mistakes. So the test compares the choices themselves, and then has `transformers` go on with ours:

| Checkpoint | Chosen positions in common, by layer with an indexer |
| --- | --- |
| DeepSeek V3.2 | 99.1%, 98.4%, 96.6% |
| GLM-5 | 99.2%, 98.7%, 97.0% |
| GLM-5.2, with a layer that reuses | 99.2%, 97.4% |

The logits then meet DeepSeek-V3's own limit. What swaps cost a trained model is not known, since none was at hand.

## Checks

- Every build gives NumPy's bits for random shapes, batches, chunks and shared prefixes. AVX-512, AVX2 and plain C also did so once at both models' true widths, at position 9,000. AMX was not run.
- The engine's tests of lies, rejected drafts, prefixes and mirrors run on a sparse toy too. So does `scenarios/faults-sparse.toml`, on real processes.

An independent test (model-run) found no wrong answer. Its toy chose 16 positions, and had a layer that reuses them.

- In virtual time, 164 random runs of two engines gave 540 replies that equal the reference. They had lies, shared prefixes, tight memory, the multi-token module, and moves with and without a mirror. 97 replies were made again from what their reader had.
- `python -m checks local --seconds 100 --arithmetic 2 --multi-token` ran twice on that toy, at a width of 1,024, with shared trunks, carriers and porters, on five crowded cores. With `--faults carriers --seed 9501` it passed, with 241 whole replies.
- With `--faults trunks --seed 9502`, all 179 whole replies were exact, but **the run failed.** Two checks were idle, and two requests with a revoked key got 503 after 5.5 s, with no fault to excuse that.
  They came during a flood of 100 uploads at that front, whose log shows dozens of bad keys being refused one after another, and its engines starved of CPU. A C build shared those cores by mistake. We put it down to that, and did not run it again.

## Not done

- The GPU trunk refuses these models, so they run on the CPU.
- A multi-token module always chooses for itself. GLM-5.2's config lets a chain of guesses share one choice, which would only change drafts.
