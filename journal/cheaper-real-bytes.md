# A cheaper emulator of real bytes

With [carriers](carriers.md), the emulator became the limit of `real-bytes.toml`: its busiest process used 0.94 to 0.99 of a core.
**It is now about an eighth cheaper, which does not remove that limit.** It sends the same bytes, and it is the lab's, so a release that is compared gets it too.

All figures are from six cores of a crowded Intel Xeon VM, with a load of 35 to 55 on its 32 cores. None is from a quiet machine.

## Where the time went

By `perf`, on `real-bytes-small.toml`, and on two of `fifth.toml`'s layers:

| Share, % | Real bytes | Toy width |
| --- | --- | --- |
| Compact proofs' arithmetic in the field | 39 | About 8 |
| Products, the activation, counts, packing and hashing | 31 | About 17 |
| The interpreter | 11 | 50 |
| libc, mostly copies at real width | 7 | 5 |
| The kernel | 6 | 11 |
| TLS, WebSockets and the loop | 6 | 6 |

At toy width a row cost 160 µs, and no function but the interpreter's had over 6%. [Three earlier attempts](emulator.md) went over that ground, so it was left as it is.

## The roofline (derived, roughly)

| For a row | µs | From |
| --- | --- | --- |
| The field | 180 | 32,768 leaves, eight to a vector. About 240 instructions a vector, two a cycle, at 2.7 GHz |
| Sixteen products, the counts, packing and SHA-256 | 65 | Their instructions, likewise |
| TLS and sockets for 72 kB | 100 | Measured: the kernel's and OpenSSL's shares |
| **In all** | **345** | With no Python, no padded pieces, warm caches and a whole core |

Alone and warm, a row's sum and compact proofs now take about 400 µs. In a cluster the whole row takes 830 to 1,080.
So the field's loops are near their floor, and the format fixes their number. The rest is cold tables, padding, Python and shared cores.

## What was built

1. **Values stay in 32 bits.** The folded product takes bytes by VNNI, from a basis that starts on a cache line. The activation is [the checker's narrow one](narrow-lanes.md).
   Packing writes in place, and makes the unary codes of 64 values at once. A folded number must now fit two signed bytes, so the widest width fell from 8,160 to 8,128.
2. **A level's first round is cheaper.** The level before has already said its constant. And one product both weighs and binds the left table, if that is scaled by the challenge.

The builds took turns in one process, 100 or 200 times, on `benchmarks.model.folded`'s calls. Each figure is a median, in µs a row.

| | Before | The first change | Before | The first, unaligned | Both |
| --- | --- | --- | --- | --- | --- |
| A sum | 77 | 44 | 109 | 64 | 63 |
| Exact proofs | 88 | 43 | 128 | 63 | 61 |
| Compact, 16 to a call | 419 | 352 | 547 | 459 | 456 |
| 32 | 454 | 368 | 552 | 464 | 445 |
| 64 | 372 | 322 | 511 | 428 | 436 |

The first two columns are one run, and the last three another. **The second change is within the noise there.** It stayed because of `perf` in a cluster, where
the functions that it touches fell from 4.6 to 4.1 times the tree's, which it leaves alone. That is about 3% of the emulator.

Whole runs took turns: `real-bytes-small.toml`, cut to 40 chats for 10 s. Every answer and credit was right. The engine's code was the same, so it shows the machine's drift.

| Three seeds | Emulator, µs a row | Engine, µs a row | Their ratio |
| --- | --- | --- | --- |
| Before | 1,189; 1,110; 1,179 | 377; 355; 377 | 3.16; 3.12; 3.13 |
| After | 1,075; 965; 827 | 386; 353; 312 | 2.79; 2.74; 2.65 |

A layer took 32 to 80 ms in those runs, with the machine's load, so they say nothing of the product's speed.

## What failed, or was left

- **A high `MALLOC_TRIM_THRESHOLD_`.** I guessed that proofs' tables were given back and faulted in again. A process had about 120,000 faults either way, and the ratio was 2.70 to 2.87.
- **IFMA for the tree, and Karatsuba for fixed factors.** Not built. By their instructions, they save under 5% of those loops.
- **Growing the tree depth first, and binding in the next round's loop.** Not built. Each would spare a pass over cold memory, for perhaps 2%.
- **More cores for the fleet.** On 32 cores it has 12 processes, each pinned, and carriers run wherever there is room. The whole machine was nearly full with carriers, so more processes would take
  from what is being measured. That was not tried, and the default is unchanged.

A large gain needs other bytes or another machine. [The first entry](real-bytes-benchmark.md#the-emulators-cost) has two ways to change the bytes, and why they were refused.

## How it is checked

`tests/lab/test_folded.py` holds all three paths to a worker's bytes, now also at the widest width and on nearly empty rows. We broke three guards, one at a time, and two failed a test.
The third sends unary codes to the plain loop if a high part is above 31. It matters only if eight neighbours add up to over 255, which no test reaches.

The audit had never been seen to fail on real bytes. A test now runs a release that scales one answer in twenty by 1.001, loses credit and overpays a device, and the bench must report all three.
In a first run, 36 answers were wrong, and 36 had finished.
