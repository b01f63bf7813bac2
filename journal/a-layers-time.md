# Where a layer's time goes, and what shortened it

## The problem

[Small kernels](row-kernels.md) gained little on `fifth.toml`. A layer took 19 to 21 ms, where the policy with free CPU takes 14.1.
The aims against `8a0946a` were 0.6 of its p99 gap, 1.4 times its tokens, and 0.6 of its dispatcher's CPU a row.

## The accounts

These are of `fifth.toml` without its outage, seed 10001, on a quiet machine of 32 cores, before the changes below.

| A reply's 18.6 ms at a layer | ms | That process's core | It waits for a core, share of the time |
| --- | --- | --- | --- |
| At the devices | 13.5 | | |
| Before and in the dispatcher, twice | 2.3 | 0.86 | 0.05 |
| Before the emulator reads the call, and its lag | 2.0 | 0.83 | 0.08 |
| Before and in the engine | 0.8 | 0.67 | 0.16 |

**The emulator was as full as the dispatchers,** and only three cores were idle. Both pay by the call. In virtual time the devices take 12.4 ms.
We guess that the other millisecond comes from rows that leave a busy dispatcher in clumps.

Each dispatcher is one layer's primary and another's standby. Timers around its parts raised a row from 162 to 176 µs. A quarter of the rows are prompts'.

| Work | Count a row | µs each | µs a row |
| --- | --- | --- | --- |
| Polling, reading and the rest that was not timed | 1.5 frames | | 44 |
| Writing to devices | 1.11 | 21 | 23 |
| Writing to engines, and decoding their frames | 0.51; 0.37 | 23; 10 | 16 |
| A job and its answer | 0.79 | 13 | 10 |
| Replies' sums: planning, the call and its result | 0.75 | 43 | 33 |
| Proofs: dealing, the call and its check | 0.24 | 72 | 18 |
| Prompts' sums | 0.04 | 80 | 4 |
| Turns, ticks and steps, with much of the timers' own cost | 0.34 | | 29 |
| Hedges | | | 2 |
| Learning, lineups, visits and sweeps, of both layers | | | 8 |
| Heartbeats and pongs; credit; reports | | | 1.4; 2.0; 0.4 |

Without the timers there were 0.33 calls for proofs a row, since [strain](strained-batches.md) was 0: frames queued for just under its onset.

## Why shorter code gains so little

Following a pointer took 5 ns if it had just been followed, 30 to 160 ns after a millisecond, and 590 to 690 ns after 50 ms. In huge pages the last was 290 to 330 ns.
That was on a shared virtual machine, whose neighbours empty the caches. A ticket took 2.4 µs back to back, 2.5 after system calls, and 6.2 after spinning for a millisecond.
A row's objects rest for 12 ms between its call and its result, and for 300 more until its verdict.

## Each change by itself

*The rig* is two real dispatchers with `fifth.toml`'s devices, on a crowded machine. Made-up engines ask them at a fixed rate. One has the change, and they swap cores twice a second.
Two equal ones differ by 1%. *In turns* means that all processes of a whole cluster change between variants every 0.6 to 2 s, within one run on 32 cores. There the host withheld 1 to 3 cores.

| Change | Measured | Kept |
| --- | --- | --- |
| **Batches of proofs grow as the core fills** | `tenth` in turns, with full strain: a layer of 16.2 ms became 15.0, ± 0.15, and 4,146 replies' rows a second 4,613. Calls a row fell from 1.14 to 0.96 | Yes |
| A job's trip is only noted, and fewer calls of kernels | Rig: 158 µs a row to 155; when full, 155 to 148 | Yes |
| That, a leaner turn, and rarer lineups of an idle pool | Rig: 165 to 160, so nothing more that we could see | Yes |
| Under strain, half as many steps | `fifth` in turns: 153 to 146 µs, and 19.5 ms to 19.0 ± 0.4 | Yes |
| Huge pages for the heap and Python's arenas | Rig: 157 to 151 µs, and a frame's wait from 2.7 ms to 1.8 | Yes |
| Half as many calls count as overdue | Virtual time, on four fifths: 1.0 to 1.7% of pieces hedged in place of 1.4 to 2.0%. The p99 gap changed by -7 to +3% | Yes |
| [The emulator reads first, and each shard has a core](emulator.md#a-third-attempt) | About 0.5 ms each. **That is the bench's gain** | Yes |
| [The split by role](several-cores-a-layer.md#on-a-whole-machine) | Nothing beside longer batches on `tenth`, but much with real prompts | [Later](several-cores-a-layer.md#why-the-split-lost-at-first) |
| Slots for each device's objects, a remembered fence, and one call less a frame | Rig: 98.8 to 98.1 µs | No |
| A turn's tickets first, and then its writes | Rig: 41 µs a call to 43 | No |
| Reno in place of BBR | Rig: 166 to 168 µs | No |
| Dispatchers and engines never sleep | `fifth` in turns: 18.6 ms both ways | No |
| Other work gets 0.3 or 3 times as long as the frames took | 18.8 ms each, against 19.0 ± 0.4 | No |
| Short time slices for dispatchers and engines; or a lower priority for the store and stewards | 18.8 and 18.9 ms, against 19.5 ± 0.4 | No, but worth a quiet run |
| Nothing else runs on their cores | The engines' wait ended, and the emulator's grew: 21.0 ms against 19.5 | No |
| Far GPUs prove too | Virtual time: 7% fewer calls, and a short prompt's p99 from 0.58 s to 0.90 | No |

**Longer batches cost first tokens about half a second.** In virtual time, batches of 3, 5 and 8 units make 1.25, 1.08 and 0.98 calls a row, and the p99 check takes 0.37, 0.56 and 0.87 s.
We tied them to the core's load, and not to a lower onset of queueing, which any network's jitter would reach.

## All together

`fifth.toml` was cut to a ramp of 18 s and 30 timed seconds, with its outage from 8 to 20 s. It ran alternately on a quiet machine of 32 cores. Each cell is `8a0946a`; `7dfb119`.
Both have the emulator's two changes. The second also has the new scheduler, release buffer and store cadence, so not all of its gain is the dispatcher's. No promise was broken.

| Seed | p99 gap, s | Median gap, s | Tokens a second | First token, median, s | At p99, s | A layer, ms | A dispatcher's row, µs | The store, cores | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10021 | 0.336; 0.227 | 0.232; 0.210 | 3,869; 4,357 | 1.26; 1.56 | 1.83; 2.31 | 19.0; 16.5 | 172; 140 | 1.83; 1.39 | 26; 13 |
| 10022 | 0.309; 0.233 | 0.244; 0.218 | 3,799; 4,181 | 1.14; 1.55 | 1.63; 2.05 | 19.7; 17.2 | 175; 142 | 1.89; 1.23 | 10; 3 |
| 10023 | 0.305; 0.229 | 0.235; 0.214 | 3,893; 4,235 | 1.19; 1.56 | 1.71; 2.08 | 19.0; 16.8 | 172; 141 | 1.87; 1.30 | 8; under 10 |

**All three aims are missed.** By the medians, the p99 gap is 0.74 of what it was, tokens 1.09 and a row 0.82. First tokens take 0.4 s longer.
The file still misses one limit, with 32,000 pieces a CPU-second of 40,000. `tenth.toml`, cut to 22 s, ran once on seed 10024: a layer of 14.6 ms, within its 14.8, but 4,577 tokens a second of 4,900.

Two leads are left. The median gap is 5 to 6% longer than twelve layers, where it was 2 to 3%, since the buffer now grows through a reply.
And a layer is 0.5 ms shorter if the first 0.3 s of each second are left out, which was not so before. Perhaps that is when all processes now write to the store.

## What we did not build

We had meant to take a turn's frames in bulk. But a turn has only two or three replies, and turns four times as long cost as much a row on the rig, so a loop in Python has little to share.
In C, the fence and the ticket would still be calls to Python for each frame. By the table it could save a tenth, for some 300 lines that handle Python's objects.
Sharing calls among replies costs each 2.8 ms at a GPU, which is more than they now wait.

So the limit is a reply's four frames at the dispatcher and two at the emulator, on a machine that has three cores to spare.
