# Checks in narrow lanes

## The problem

In `scenarios/real-bytes-small.toml`, `perf` put 51% of a dispatcher's time in `_expert_kernels`: compact proofs 33%, unpacking 11% and SHA-256 4%.
Every value went through lanes of 64 bits, though a sum's have about 20 bits and a compact proof's 7.

Unless a table says otherwise, figures are µs for one piece or one sum, from `benchmarks.model.checks`'s steps on a crowded Xeon with AVX-512.
The builds took turns in one process, 25 times, and each figure is a median. The machine's speed drifted by half between tables, so compare only within one.

## The roofline (derived)

| For one compact proof | µs | From |
| --- | --- | --- |
| 90 kB of keys and scales, once for each expert in the call | 3.9 from the shared cache, 7.3 from memory | One core read 23 and 12 GB/s |
| Its row and its own bytes, which are cold too | 1 | 11 kB at 12 GB/s |
| SHA-256 of its values and its share of the counts | 2.5 | Measured. The format fixes it |
| Arithmetic | about 3 | 9,000 cycles |

With 64 pieces of 32 experts, and keys in memory, that is about 10 if nothing overlaps. **The best runs took 14, and the median 18.** The old code took 27 and 38.

## What was built

- **Unpacking into 32 bits**, in one pass that also gathers what the canonical encoding rests on. The unary part becomes the places of its ones, modulo 256, by one compress for 64 bits, or by a table in AVX2.
  A high part above 255 then seems short, which the total of all high parts shows.
- **Dot products by bytes.** A key is eight planes of bytes, and a value is one to four signed digits, so VNNI does the work. One permute turns eight keys into planes as they are loaded. So keys keep their format, and carriers share one copy.
- **The activation** with a gather, and the Hadamard transform in registers. An engine's mixing uses that too.
- **A compact proof's pieces go expert by expert.**
- **The promised product takes four leaves at a time**, as a polynomial with whole coefficients. All paths have these last two.
- Then: **values that fit a byte stay in bytes**, dot products start on a cache line, and a piece's loops prefetch its keys.

The loops are written once, in `expert_narrow.h`, over a few primitives for each instruction set. AVX-512 without VBMI2 takes AVX2's.
Values above 31 bits, vectors under 128 values, Arm and MSVC keep the plain code.

| AVX-512 with VBMI2 | Before | The first five | And the last line |
| --- | --- | --- | --- |
| A compact proof, 64 of 32 experts | 37.7 | 19.3 | 17.7 |
| 32 of 16 | 39.3 | 21.1 | 19.6 |
| 64 of 256, where few share keys | 38.6 | 22.8 | 21.0 |
| An exact proof | 27.0 | 16.5 | 13.8 |
| A sum | 20.9 | 9.2 | 9.2 |
| Adding two sums | 49.0 | 23.5 | 22.0 |
| An engine's mixing | 13.8 | 4.9 | 4.8 |

| AVX2, on the same processor | Before | The first five | And the last line |
| --- | --- | --- | --- |
| A compact proof, 64 of 32 experts | 46.9 | 28.0 | 25.9 |
| An exact proof | 40.3 | 28.7 | 23.8 |
| A sum | 22.9 | 15.7 | 15.3 |
| Adding two sums | 55.0 | 30.4 | 27.5 |
| An engine's mixing | 28.6 | 8.6 | 9.1 |

The first five were not timed one by one. Portable C is unchanged, within 4%. At toy width (64 by 32), a call of 32 compact proofs went from 253 to 109, and adding two sums from 1.24 to 1.35.

In a cluster, with only this module exchanged. These are turns of `real-bytes-small.toml`, cut to 40 chats for 10 s, with two engines, on four cores of a crowded machine. Every answer and credit was right.

| Three seeds | A dispatcher's µs a row | ms a layer | Tokens a second |
| --- | --- | --- | --- |
| Before | 710, 632, 642 | 39.3, 32.6, 33.2 | 393, 485, 481 |
| After | 527, 490, 465 | 33.3, 26.2, 24.7 | 468, 599, 637 |

## Fetching keys

| | A compact proof, 64 of 32 | 64 of 256 | An exact proof |
| --- | --- | --- | --- |
| No prefetching, with bytes and aligned loads | 19.4 | 23.9 | 18.7 |
| **A piece's own keys, a few lines at each step of its loops** | 18.6 | 23.6 | 15.7 |
| The next expert's keys, in the same way | 18.4 | 23.0 | 16.1 |
| The same, every other line | 20.6 | 26.1 | 18.9 |
| The same, and the next piece's values | 18.3 | 22.5 | 15.9 |
| Its own keys, between SHA-256's rounds | 18.2 | 22.5 | 15.8 |

We expected the fetches to hide wholly behind the arithmetic, or behind SHA-256, which leaves memory idle. They did not, however they were spread.
Probably a prefetch holds one of the core's few fill buffers, which its other loads need. The simplest form stayed.

## What failed, or was left

- **Making unary codes in a loop of their own,** for the compiler to vectorise. GCC 12 did not, in two forms, and adding two sums took 27 in place of 24. Few rows have two sums, so it got no intrinsics.
- **SHA-256 of several proofs at once.** Not built. It is a sixth of a proof's time, and calls would have to wait for each other.
- **Keys stored as planes.** Not built. The permute already keeps up with the cache, and keys would need a second copy or a new format.
- **IFMA for the field.** Not built. All of the field's arithmetic is now about an eighth of a proof's time.

What is left is mostly memory: a proof needs 90 kB of keys. Only calls with more pieces for each expert would cut that.

## How it is checked

`tests/model/test_narrow_lanes.py` holds every path to NumPy, on whole and spoiled results, other encodings of the same vector, the ends of each width, and keys at each place in a cache line.
`tests.dispatch.sanitizing` now has widths that reach these loops. We broke ten guards, one at a time. Seven failed a test, and two more did once tests were added for them.
The last is the limit on a compact value's bits, since such a value also fails the proof itself.
