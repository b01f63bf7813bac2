# A row's bookkeeping in small kernels

Every token passes every layer's dispatcher, and each is one core that is nine tenths busy on `fifth.toml`. A row cost it 195 µs.
The aim was 0.6 of that, with the loop and every decision still in Python. **This change does not reach it.**

## Where the time went

These are samples of one dispatcher that served two layers of `fifth.toml`, on a crowded machine, one run each.

| Share of its CPU, % | Before | After |
| --- | --- | --- |
| The interpreter | 50 | 48 |
| NumPy | 9 | 4 |
| The dispatcher's kernels | 6 | 9 |
| Checking proofs | 4 | 5 |
| The operating system | 17 | 20 |

## What changed

1. **A reply's row calls NumPy nowhere.** Kernels note its job and its call, and take its totals. Others judge sums, and find checked jobs,
   waiting rows, overdue calls and a hedge's prover. The search for overdue calls keeps a bound for each 64 slots, and passes over most.
2. **One table of moves,** `native/moves.h`, is all that changes a row's six masks in the dispatcher.
3. **A turn does less.** A calm one calls no `min` or property, a read that is one whole frame is decoded at once, and an answer on a calm network joins no platoon.
4. **A write that raises ends only its connection.** Before, it would have stopped the dispatcher.

The first and third were timed only together. In `benchmarks.dispatch.one_layer` on `fifth.toml`, which has no sockets, pairs side by side on the
crowded machine gave 75 and 61 µs a row, then 114 and 93.

The kernels' Python twins are gone, since each kernel had to be written twice. Tests on random tables say what each promises instead.
They don't pin which holder is chosen, as the twins did; `test_placing.py` has cases for that.

## On a whole cluster

`tenth.toml` is `fifth.toml` with half its layers, devices and chats. We ran it with 15 timed seconds and no outage, on a quiet machine of 32 cores.
The commit before this change and the change itself ran alternately. Each cell gives them in that order. No token was wrong.

| Seed | A dispatcher's row, µs | A layer, ms | Of it, in coordinators | Tokens a second | p99 gap, ms |
| --- | --- | --- | --- | --- | --- |
| 9301 | 177; 164 | 16.6; 15.6 | 3.4; 2.4 | 4,424; 4,639 | 124; 118 |
| 9302 | 175; 167 | 16.7; 16.0 | 2.8; 2.1 | 4,387; 4,555 | 123; 111 |
| 9303 | 180; 179 | 17.1; 17.3 | 3.4; 3.3 | 4,283; 4,176 | 126; 136 |

So a row costs 0.94 of what it did, by the medians, and a layer misses its aim of 14.8 ms. In the last run, which was worse, the engines
and the fleet also took a tenth more CPU a row.

The whole of `fifth.toml` ran later, in the same way. Each cell is `8a0946a`; `596933a`, which has this change. No answer was wrong.

| Seed | p99 gap, s | Median gap, s | Tokens a second | First token at p99, s | A layer, ms | A dispatcher's row, µs | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9841 | 0.456; 0.349 | 0.251; 0.254 | 3,444; 3,609 | 2.03; 1.66 | 21.6; 20.7 | 185; 176 | 152; 74 |
| 9842 | 0.328; 0.261 | 0.247; 0.229 | 3,737; 4,036 | 1.76; 1.41 | 20.0; 18.6 | 181; 161 | 33; 10 |
| 9843 | 0.390; 0.334 | 0.247; 0.260 | 3,738; 3,548 | 1.60; 1.70 | 20.1; 21.2 | 179; 180 | 20; 57 |

With the change, the p99 gap is 1.14, 1.28 and 1.37 times the median, in the order of the CPU withheld. Another run that lost only 9 s had 1.14 too.

The gain is far less than without sockets. We guess that a quicker dispatcher takes more turns, with fewer frames in each. Our profiles were of
a dispatcher with two layers and no standby, so they understate turns and housekeeping. [Later accounts](a-layers-time.md) are of a primary and a standby.

## How we knew that nothing else changed

We hashed every call, answer and verdict, and the ledger's intervals, in virtual time on `fifth.toml` and on seed 7 of the family. All are equal before and after.
The first try differed on `fifth.toml`: the kernel that picks a hedge's prover read each device's present pace, and the Python had read the lineup's.
It also took every table for a multiple of 64 slots, which the fault simulations' tiny tables refuted.

## What is left

We had guessed that NumPy's cold calls were much of the interpreter's share too. They were not, and the profile is now flat. Evaluating bytecode is 23%,
and no Python function but the two that write frames has over 5% to itself. Sending is 13% in the system, reading 3% and polling 2%.
A frame already costs one system call. What could still pay is fewer frames a row, and kernels for claiming slots and for a call's ticket and frame,
which are about 2, 3 and 5%.
