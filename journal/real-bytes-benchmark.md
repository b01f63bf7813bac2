# Real bytes as the benchmark

The headline figures came from rows of toy width, whose links were only charged for real ones. With real rows, TLS and real checks, a prototype
of the same load took 45 to 48 ms a layer, not 17. So the benchmark left out the largest cost, and no work on dispatch could be judged by it.

Figures here come from four cores of a crowded Intel Xeon VM, with a load of 40 to 75 on its 32 cores. **They are only indications.** Compare only within a table.

## Which experts the devices compute

| Option | A row's sum | Verdict |
| --- | --- | --- |
| Real weights | 7,185 µs, and 34 GB for three layers | No machine holds the fleet |
| The same few rows again, answered from memory, as `full_width` does | None | No real engine, and a compact proof depends on its call's nonce |
| **Folded: dense matrices of rank 32** | 110 µs | Kept |

| kB a row | Sum | Exact proofs | Compact, 16, 32 and 64 to a call |
| --- | --- | --- | --- |
| Folded | 17.8 | 76.2 | 60.6, 41.8, 31.9 |
| Full rank | 17.4 | 76.2 | 61.0, 41.9, 31.9 |

## Seams in place of patches

The prototype replaced `Slice.__init__`, the kernels' `compute` and two methods of `Checker` at run time, in every process. Now the toy's maker, the calibration and the
reference take the reader of slices as an argument.

The origin was the hard case. It makes check keys from slices, and when 0.3.1 is compared it must be 0.3.1's origin. Teaching it folded files would have put the lab into the product, and
a stand-in origin would have to follow two releases. But an origin makes no keys that it already has, and their file is a stored format, so it is stable. The bench therefore writes them into the library before it publishes.

Two roles still need the lab's code inside a coordinator: the emulated drafter, and the rule that gives proofs a deep model's batches. Each is now one file that imports only what both releases have.
The drafter's oracle became a program of its own, so that it is today's in both.

Two faults showed only in real runs against 0.3.1. Its processes greet each other with another token, so the stand-ins for engines now ask that release for it.
And at real width a long prompt overfilled the oracle's one call, after which the run went on without drafts.

The other way to compare is to copy today's lab into the old release. It fails on every renamed module, and would give the old release the old worker, which is part of the emulator.

## The emulator's cost

The first version used a worker's arithmetic, and took 1,780 µs a row on `real-bytes-small.toml`. I had expected Python and TLS to be half of that, as they are at toy width.
By `perf` they were 10% and 3%. **The kernels were 75%,** and most of that was compact proofs. I then guessed that the proof's 12 MB of tables missed the cache. But alone, and warm, it took nearly as long: it is arithmetic.

A proof takes 8.5 products in the field for each leaf. These changes keep its bytes:

| Change | What it saves (derived) |
| --- | --- |
| A round's third coefficient comes from the claim, and the low coordinates' weights go into the left table once | 2.5 of the 8.5 products |
| IFMA for fixed factors and for sums of products | A third of the instructions of the rest |
| Leaves are an element less a 15-bit number, so they are never written out. The first two rounds on them need only 16 weighted sums of small products | Half of the last level, and two thirds of the memory |
| No exact proofs are packed and unpacked on the way, and none for a call that wants only sums | About 20 µs a piece |

| µs a row, with `benchmarks.model.folded`'s calls | 16 to a call | 32 | 64 |
| --- | --- | --- | --- |
| A worker's prover, on folded experts | 1,405 | 1,369 | 1,121 |
| The first change alone, in another run | 1,048 | 1,123 | 1,217 |
| All four | 620 | 554 | 534 |

The others were not timed apart. What is left is flat. Its largest part is the product's own `pack`, so quicker kernels there will make the emulator quicker too, for both releases.
Workers could take the second and third changes. The first divides, which the specification avoids.

Whole runs took turns: `benchmarks.dispatch.real_bytes --rows 700`, with two processes of devices. Each cell has two runs.

| The prover | Emulator, µs a row | Late at p99, ms | A reply's median, ms | Dispatcher, µs a row |
| --- | --- | --- | --- | --- |
| A worker's, in one step | 1,733; 1,792 | 58; 81 | 21.2; 22.1 | 815; 840 |
| The lab's, in steps | 1,241; 1,223 | 2.6; 2.1 | 13.6; 14.3 | 838; 819 |

So the emulator had added 8 ms to a reply, and that was no fault of the product's. **It still costs half as much again as a dispatcher.** Whether it keeps up at 12,900 rows a second
on 32 cores was not measured here. Long prompts come in bursts as large as the fleet's uplinks allow, so `real-bytes-chat.toml` is the likeliest to outrun it.

Huge pages for `malloc`, and four accumulators in the folded product, gained nothing that showed above the noise.

Two ideas would have saved far more, and were not built:

- **Repeating the basis's lines,** so that the tables repeat. The counts of remainders would then be multiples of the repeat, and the checker's work depends on their bits. That changes the load.
- **Forging proofs with the check secret,** which the bench knows. It would cost almost nothing, and the dispatcher's work would be the same. But the run would no longer show that honest proofs pass.

## Lateness

A proof of 64 pieces held its process for about 10 ms here, and every other device's sums waited. The prototype kept GPUs in processes of their own, which unbalances them, and GPUs prove too.
A thread at idle priority could hold the interpreter's lock while it waits for a core. So a proof is now made in steps, which take their turns with other calls by their deadlines.
The first step writes the values and counts. That fixes the proof's size, so the uplink is charged its real bytes, where the prototype estimated them.
That step is also the longest: 1.6 ms for 64 pieces. A call for many rows' sums is still one step, of 0.1 ms a row.

## Small packets

The prototype set loopback's MTU to 1,500 and paced each socket. Linux then still sends a millisecond's bytes at once: eight packets at 100 Mbit/s, which is most of the work.
Forbidding that on loopback would forbid it for the dispatcher too, which a real card allows. So the devices have their own namespace, behind a virtual cable whose two ends differ.

| An upload, five times | Ideal, ms | Took | Reads |
| --- | --- | --- | --- |
| 17.8 kB at 100 Mbit/s | 1.4 | 1.7 to 2.2 | 8 to 13 |
| 170 kB at 100 Mbit/s | 13.6 | 14.8 to 17.8 | 63 to 97 |
| 17.8 kB at 20 Mbit/s | 7.1 | 7.1 to 8.6 | 12 to 13 |
| 170 kB at 10 Mbit/s | 136 | 135.4 | 118 |

It errs on the slow side. It is off by default, because it needs root, and the emulator pays for every packet's timer and delivery.

## On 32 cores

`real-bytes.toml` on a quiet 32-core AMD EPYC VM with Python 3.11, in turns, with the emulator of `04bee2b8` on both sides. 0.4 had no speed work yet, so this is the yardstick for that work.
Every token and credit was audited, and right. The host withheld under 3 CPU seconds of each run.

| Seed | Coordinators | A layer, ms | p99 gap, s | Median gap, s | First token, s | Reply tokens/s | Dispatcher, µs a row | Engine | Front | Emulator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 41301 | 0.3.1 | 54.8 | 0.206 | 0.188 | 1.27 | 1,363 | 591 | 396 | 155 | 1,067 |
| | `04bee2b8` | 55.1 | 0.235 | 0.189 | 1.26 | 1,342 | 593 | 395 | 140 | 1,064 |
| 41302 | 0.3.1 | 56.9 | 0.239 | 0.200 | 1.18 | 1,306 | 616 | 408 | 162 | 1,083 |
| | `04bee2b8` | 58.3 | 0.250 | 0.207 | 1.30 | 1,262 | 632 | 412 | 145 | 1,108 |
| 41303 | 0.3.1 | 56.6 | 0.244 | 0.200 | 1.32 | 1,307 | 614 | 409 | 165 | 1,090 |
| | `04bee2b8` | 53.6 | 0.218 | 0.187 | 1.10 | 1,383 | 580 | 388 | 134 | 1,046 |

- **The two are alike,** so the fixes of 0.4 cost nothing that these runs can show.
- **The dispatcher is the limit.** The busiest used 0.96 to 0.97 of its core, and a row spent 30 to 33 ms in it. No emulator process passed 0.6 of a core, and they ran 2.1 to 2.2 ms late at p99.
- **A wrong guess:** we expected the prototype's 45 to 48 ms to fall with a cheaper emulator. It is 54 to 58 here. The prototype ran on another machine, so the cause is not known.
- A row brought 51 kB from devices in 1.4 packets, and sent them 21 to 23 kB in 1.1 to 1.2. Loopback's packets are far larger than a real uplink's.
- **Not explained:** a prototype's accounts gave 64 kB a row to devices, with more prompts. And the first run of 0.3.1 put 15.5 ms of a layer on the way to devices, where the others put 1 or 2 and more on the devices themselves.

The paced form and the twin with real chats have not run at this size.
