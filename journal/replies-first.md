# Replies first, and how far the main job is from its limits

## The limits

A token is one round trip for each layer, so the gap is the layers times a layer's time. On `fifth.toml`:

| Limit | By | Is | We are at |
| --- | --- | --- | --- |
| Devices | A sum is 20 kB, so a GPU's uplink carries 625 a second, and 4,800 rows a second need the nearest 13 or so. Their round trip, 1.2 ms of computing and 1.6 of sending | About 12 ms a layer; a gap of 0.145 s | 13.6 to 14 ms on quick cores, and 17.7 on slow ones |
| Uplinks | 110 kB a row | 12,900 rows a second | Half of it; with real chats 0.87 on quick cores, and 0.55 on slow ones |
| A dispatcher's core | One system call for each frame, which `strace` confirms. By `perf`, the kernel is 31%, the socket libraries 6%, checks and tickets 5% | 42% of today's cost | The rest is the interpreter (43%), NumPy (7%) and our kernels |

**So without drafts the gap cannot be halved from 0.24 s:** free coordinators would give 0.145. Sharing a row among devices saves only computing, since each sends a whole sum.

*Quick* and *slow* are two VMs of the same kind. The same four layers of `fifth.toml`, alone on each, cost a dispatcher 77 and 127 µs a row. With all twelve layers
the slow one took 149, and taking a reply's result took 30 µs there against 9. That is the difference which [we had not traced](tables-and-tick.md#where-it-ended): most of it is the host, and the rest a full machine.

## The problem

A reply's row meets its dispatcher twice, and waited there for 1.5 ms a layer on quick cores and 4 on slow ones. Its own work takes under 0.15 ms.
Timing every part showed why. A step sends thirty calls for proofs in one go, which takes 1 to 1.7 ms. The frames that pile up meanwhile make the next tick long, and that one the next.
We had [tried a tick that takes sums first](quick-checks.md), and no rest, and seen no gain. The first could not help, since a frame that has not been read has no place in any order. The second was lost in the noise between runs.

## The method

All dispatchers change between variants twice a second, in a shuffled order, within one run. The engines' mean time for a layer is then taken for each variant, over about 14 phases.
That is good to 0.1 ms, where two whole runs differ by 1 ms or more.

## Each change alone

Three layers of `fifth.toml`. The second column slows every process with Python's debugging allocator.

| A layer, ms; a dispatcher's µs for 16 pieces | Quick cores | Slowed |
| --- | --- | --- |
| Before | 14.9; 105 | 15.8; 118 |
| Other work in small parts, between looks at the sockets | 14.3; 107 | 15.1; 124 |
| No rest after a tick | 14.2; 116 | |
| **Both** | 13.6; 124 | 14.2; 132 |
| Both, and provers' frames wait among the other work | | 14.1; 140 |
| Both, and other work gets half as long as the frames took | | 14.2; 137 |
| Before, but all of a tick's frames are built first, and then written together | 15.0; 101 | |

Provers' frames would have needed a second inbox, for 1%. Writing together was meant to keep the interpreter's code in the cache, and did nothing.

Whole fifths on the slow 32 cores, as a layer's ms:

| | `fifth` | `small-gpus-fifth` | `real-chat-fifth` | `fifth`, while the host withheld a tenth of the CPU |
| --- | --- | --- | --- | --- |
| Before | 18.6 | 23.1 | 26.3 | 22.5 |
| Small parts | 18.0 | 22.7 | 25.3 | 23.4 |
| No rest | 18.0 | 22.8 | 25.9 | 22.7 |
| Both, with at least 0.1 ms of other work a turn | 17.7 | 22.7 | 25.8 | 23.5 |
| Both, with at least 0.3 ms | 17.6 | 22.8 | 25.2 | 22.6 |
| Standard error | 0.13 | 0.2 | 1.0 | 0.6 |

We took both, with 0.2 ms. It gains 5 to 10% where a dispatcher has time to spare, and nothing where its core is full. It spends that spare time: a row costs 5 to 18% more CPU,
since fewer frames share a waking. The rest is kept as the baseline `resting`.

## A stall after a killed leader

One run of `stars-fifth.toml` (seed 9511) had a p99 gap of 2.43 s after its kill, with 3 s in which hardly a token came. We suspected that a standby with two layers starves its proofs.
Two shortened runs of that seed gave 0.84 and 0.52 s, and a whole run of seed 9515 gave 0.72. So we killed one of three coordinators on a cut of four layers, with the variants side by side:

| Other work gets | p99 gap, s: two seeds | Two more | A layer without a fault, ms |
| --- | --- | --- | --- |
| All that it needs, with the rest and short batches, as before | 0.22, 0.21 | | |
| All that it needs | 0.16, 0.19 | | |
| **As long as the frames took** | 0.20, 0.21 | 0.20, 0.19 | 15.1 |
| Four times that | | 0.25, 0.22 | 15.3 |

None stalled, and more time for other work gave no steady gain. The stall's cause is not known. Other programs were running on that machine, and the run's records were not kept.
