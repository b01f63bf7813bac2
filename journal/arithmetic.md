# Exact by arithmetic

## The problem

A reply must equal the single-machine reference, whichever devices computed it and however they were batched.
Floats don't give that. In earlier experiments on Granite 3.1 1B-A400M, 78% of float32 `transformers`'
log-probabilities changed when a prompt was put in a batch, and adding a token's eight expert outputs in another
order changed 87% of the sums.

## The options

Quality is from those experiments, against float32 (perplexity 7.690), with only the experts changed. KL is the
steadiest of the three measures; `transformers` in bf16 scores 0.0032.

| option | perplexity | top-1 | KL | why not |
| --- | --- | --- | --- | --- |
| floats, compared with a tolerance | | | | a liar can hide inside the tolerance, and retries differ |
| int8, a scale for each expert's output | 7.723 | 96.3% | 0.0140 | outputs can't be added: 8 vectors a token-layer |
| the same, rotated | 7.695 | 98.0% | 0.0032 | the same |
| one fixed point a layer, set by the median | 9.845 | 78.8% | 0.2991 | rare tokens are 2^12 times the usual size |
| one fixed point a layer, set by the maximum | 7.880 | 92.4% | 0.0395 | usual tokens lose their bits |
| **rotated, with power-of-two shifts above a floor** | 7.701 | 97.8% | 0.0041 | chosen |

The last costs 0.0009 of KL, and in return a device sends one vector for all its experts, in any grouping.

## What changed when it was built

**Variable width replaced a split rule.** The plan was 24 or 32 bits a value, and splitting a sum that didn't
fit. That makes the number of vectors in a result depend on the data, which every reader would have to handle.
Packing each vector at its own width and shift has no such case. It is also smaller: with random weights at
7168/2048, eight proofs and a sum take 109,842 bytes, against 119,808 at 24 bits and 159,744 at 32.

**The recipe was not total.** A large row scale made `g * u` infinite, and the rotation then made NaNs, which
x86, ARM and CUDA convert to different integers. Refusing large scales would have failed a chat for its
activations. So `g` and `u` are clipped at 2^40, far above any real value, and the other factors are bounded.

**C, not NumPy or Numba.** A toy token-layer takes 454 µs in NumPy and 3.5 µs in C, and a dispatcher has about
100 µs for all its work on one. Numba was as fast in earlier experiments, but costs each process 40 to 70 MB and
up to 4 s to start, and has no 128-bit integers for the check. `torch._int_mm` was wrong in every output when
limited to AVX2. That is why the known-answer test uses full-range values, and why the AVX2 path widens to
16 bits instead of using the byte multiply-add, which saturates.

**Threads sleep.** Helpers wait on locks between a call's phases, and the caller never waits for one that hasn't
woken. Spinning would be quicker on an idle machine, but a volunteer's is not idle.

**WebAssembly gives the same bits.** The portable path, compiled by Clang 14 with SIMD, matched on the known
answer and on a full-size expert, which took 11 ms in Node. Plain JavaScript had taken 41 ms.

## The first run on a GPU

The CUDA backend was written with a CPU standing in for the card. Its first card was an H200, not a gaming card,
and it gave the right bits there at once. Speed was the question. Eight full-size experts are 352 MB, and the card
copies 4,230 GB/s, so half its bandwidth allows 166.6 µs for a whole call. The first version took 166.

Each time is a median of whole calls, over four slices in turn. Repeats mostly agreed within 3 µs.

| version | µs | outcome |
| --- | --- | --- |
| the first: one stream, one kernel to pack everything, memory from CuPy's pools | 166 | |
| memory kept between calls, and two packing kernels in one stream | 167 | no gain |
| **proofs packed on a second stream, and gathered while `down` runs** | 150 | kept |
| that, with a kernel to fetch the input in place of the copy | 153 to 156 | slower |
| that, with the copy from pageable memory, or with fewer blocks to pack | 150 to 152 | no gain |
| that, replayed as a CUDA graph | 142 | left: it needs a graph for each shape of call |
| **second stream, and a warp asks for several loads before it uses one** | 141 | kept |

The graph was not tried together with the last row. For that row we timed 352 variants of the two products alone:
lines to a warp, loads in flight, warps to a block, the load instruction and the order of the grid. `gate_up` went
from 59.3 µs to 55.5, and `down` from 33.9 to 30.0, which together is 97% of the copy's rate. The best variants
were 0.6 µs faster each, but were not among the 14 complete versions from which we chose by whole calls. Loads
that bypass L1 and prefetch 256 bytes were slower than `__ldcs`.

What remains is mostly not bandwidth: 15 µs of Python to read and plan the call, 5 each for `activate` and
`pack_sums`, and the launches and waits. A card with slower memory should therefore reach a larger share, but we
have not measured one. Calls of many rows were not tuned, and don't use the tensor cores: 64 rows take 2.1 ms.

Two holes were found by reading. In the known answer, seven rows share two experts, so it never ran the one-row
kernels that serve the usual call. A worker now also runs it row by row. And an error from CuPy during the test,
as from a card too old for the compiler, ended the worker with a traceback. It now counts as a failure.

## Wrong guesses

- safetensors leaves the weights unaligned, and we expected that to halve the speed of batched rows. Aligned
  copies were between 4% slower and 11% faster, so the format stayed as the library writes it.
- The first benchmark cycled through eight calls, which all stayed in the cache. With 60 layers in turn, as in a
  cluster, a toy call took 12 µs instead of 3.4. Prefetching the scales and keys won back 1 to 3 µs of that.
- We expected the compiler to vectorise the check. It left the unpacking and the key products scalar, and kept the
  Hadamard passes in memory. Fixing those took eight full-size proofs from 161 µs to 68.
- CuPy compiles every kernel with subnormals flushed to zero. A subnormal scale times a large one is an ordinary
  number, so the CUDA kernels multiply with an explicit instruction that keeps them.
