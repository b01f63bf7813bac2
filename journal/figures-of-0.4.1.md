# The figures of 0.4.1

Three scenarios on one machine, timed in turns with 0.4.0. Every run is here.

## Method

The code and the bench were `234ae283`. Later changes were not timed here, among them `6f68052a`, which changes how a dispatcher places a burst of replies.
0.4.0 (`6431cd46`) ran under the same bench and emulator, [by `--release`](../scenarios/README.md#comparing-with-another-release). It ran first in each pair, and nothing was warmed up.
All runs shared one fresh VM with 32 vCPUs of an AMD EPYC. Each cell gives seeds 88101, 88102 and 88103, which nothing was tuned on.

Each scenario's file was extended with `events = []` and a shorter `ramp_s` and `duration_s`. Devices and drafts are emulated.
**Every token was checked, no run broke a promise, and no request was refused or failed.** The runs of `real-bytes` exited with 0. All others exited with 1, for a missed limit of their files.

- *Hung up* counts the requests that a client cancelled or that the run's end cut off.
- *Never began* counts the prompts that had no token by then. `benchmarks.cluster.time_table` calls those of 1,000 new tokens or more *long*, and those of up to 64 *short*.
- A layer's parts leave out the emulator's own lag, of 0.3 to 0.8 ms.
- *Withheld* is the CPU that the host took over a whole run, by `/proc/stat`.

## The targets

| Scenario | Target | 0.4.0 | 0.4.1 | Met |
| --- | --- | --- | --- | --- |
| `real-chat-small` | A layer in 14 ms | 15.6 to 18.9 | 15.3 to 19.1 | No |
| | A p99 gap of 68 ms | 70 to 106 | 69 to 91 | No |
| | No less work | 13,297 to 14,128 | 10,689 to 12,132 | No, it does 9 to 24% less |
| `drafted-tenth` | 6,100 tokens a second | 5,335 to 5,468 | 5,817 to 6,007 | No, by 2 to 5% |
| | A first token in 1.3 s at p99 | 1.64 to 1.72 | 1.85 to 1.95 | No, and it comes later |
| `real-bytes` | A layer in 20 ms | 23.2 to 25.3 | 23.1 to 24.5 | No |
| Memory at toy width | 1.15 times 0.3.1's | 7.3 to 8.7 GB | 5.4 to 5.7 GB | Yes, [at about 1.01 times](#beside-031) |

## `real-chat-small`, cut to 20 + 30 s

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| A layer, ms | 18.8, 15.6, 18.9 | 16.9, 15.3, 19.1 |
| Of that, at the devices | 14.4, 12.3, 14.1 | 13.0, 11.6, 13.8 |
| In the dispatcher | 1.8, 1.5, 2.3 | 3.1, 2.8, 4.4 |
| In the engine | 0.15, 0.12, 0.15 | 0.12, 0.12, 0.15 |
| On the way to dispatchers | 0.6, 0.4, 0.5 | 0.1, 0.2, unknown |
| On the way to devices | 1.5, 1.0, 1.5 | 0.3, 0.3, 0.4 |
| Median gap, ms | 80, 66, 80 | 71, 64, 80 |
| p99 | 106, 70, 87 | 80, 69, 91 |
| p99.9 | 173, 138, 96 | 178, 174, 297 |
| Reply tokens a second | 3,206, 3,690, 3,261 | 3,348, 3,597, 2,972 |
| With prefill | 13,297, 13,503, 14,128 | 12,132, 11,709, 10,689 |
| A short prompt's median first token, s | 1.47, 1.40, 1.48 | 1.35, 1.31, 1.49 |
| p99 | 1.96, 1.88, 2.05 | 1.88, 1.69, 2.18 |
| p99 of all other prompts | 9.0, 9.9, 7.8 | 15.4, 14.8, 16.4 |
| Requests finished | 1,195, 1,259, 1,199 | 1,217, 1,212, 1,109 |
| Hung up | 299, 298, 298 | 311, 303, 310 |
| Long prompts that never began | 11 of 97, 24 of 115, 12 of 109 | 20 of 92, 29 of 99, 35 of 91 |
| Middling ones | 36 of 392, 42 of 389, 33 of 385 | 41 of 381, 37 of 358, 25 of 334 |
| Dispatch, µs a row | 176, 181, 176 | 109, 111, 127 |
| Its busiest process, cores | 0.86, 0.92, 0.92 | 1.08, 1.09, 1.06 |
| Coordinators' memory, MB | 8,598, 8,639, 8,686 | 5,454, 5,464, 5,438 |
| Withheld, s | 87, 4, 41 | 6, 1, 3 |

**0.4.1 is no quicker here, and it does less work.** Long prompts wait 1.5 to 2.1 times as long at p99, and more of them never began.
The host disturbed 0.4.0's first and third runs, which favours 0.4.1. In the quiet pair the gaps are level, and the work is 13% less.
The hops are 1.0 to 1.6 ms shorter, but a reply spends 1.3 to 2.1 ms longer in the dispatcher. A row costs dispatch 28 to 39% less CPU, yet its busiest process uses a whole core.

## `drafted-tenth`, cut to 15 + 30 s

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| A layer, ms | 27.1, 27.3, 26.8 | 23.0, 23.1, 22.9 |
| Of that, at the devices | 21.9, 22.5, 21.9 | 18.6, 18.8, 18.9 |
| In the dispatcher | 1.4, 1.5, 1.5 | 3.4, 3.3, 3.0 |
| In the engine | 0.22, 0.19, 0.20 | 0.16, 0.17, 0.16 |
| On the way to dispatchers | 0.9, 0.8, 0.8 | 0.4, 0.4, 0.4 |
| On the way to devices | 2.3, 2.0, 2.0 | 0.2, 0.1, 0.1 |
| Median gap, ms | 76, 76, 75 | 64, 65, 65 |
| p99 | 87, 86, 84 | 73, 74, 72 |
| p99.9 | 182, 204, 192 | 186, 244, 219 |
| Reply tokens a second | 5,412, 5,335, 5,468 | 6,007, 5,817, 5,985 |
| With prefill | 7,202, 7,353, 7,364 | 7,992, 8,014, 8,086 |
| A short prompt's median first token, s | 1.35, 1.35, 1.35 | 1.52, 1.59, 1.54 |
| p99 | 1.64, 1.72, 1.64 | 1.89, 1.95, 1.85 |
| p99 of all other prompts | 2.3, 1.9, 1.8 | 2.0, 2.2, 2.0 |
| Requests finished | 3,181, 3,267, 3,285 | 3,572, 3,554, 3,610 |
| Hung up | 470, 464, 465 | 459, 460, 461 |
| Prompts that never began (none is long) | 112, 107, 116 | 133, 137, 138 |
| Dispatch, µs a row | 166, 167, 166 | 108, 109, 107 |
| Its busiest process, cores | 0.73, 0.74, 0.74 | 1.05, 1.05, 1.05 |
| Coordinators' memory, MB | 7,342, 7,367, 7,342 | 5,664, 5,646, 5,658 |
| Withheld, s | 16, 3, 2 | 3, 6, 0 |

**It makes 9 to 11% more tokens, at a p99 gap that is 14 to 16% shorter.** First tokens come 13 to 15% later at p99, and the p99.9 gap is 2 to 19% longer. These runs don't show why.

## `real-bytes`, cut to 8 + 20 s

It had `--fleet-processes 16`.

| | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| A layer, ms | 25.3, 23.2, 25.0 | 24.5, 23.1, 24.3 |
| Of that, at the devices | 14.9, 12.5, 13.3 | 14.7, 12.4, 13.1 |
| In the dispatcher | 2.6, 2.3, 2.8 | 2.3, 2.3, 2.7 |
| In the engine | 1.2, 1.2, 1.5 | 1.3, 1.4, 1.5 |
| On the way to dispatchers | 2.4, 2.6, 3.2 | 2.7, 2.8, 3.1 |
| On the way to devices | 3.4, 4.1, 3.6 | 2.9, 3.6, 3.3 |
| Median gap, ms | 91, 83, 85 | 83, 79, 84 |
| p99 | 112, 97, 99 | 97, 92, 99 |
| p99.9 | 237, 112, 196 | 211, 206, 351 |
| Reply tokens a second | 2,606, 2,841, 2,636 | 2,738, 2,859, 2,705 |
| With prefill | 3,517, 3,869, 3,584 | 3,676, 3,900, 3,679 |
| A short prompt's median first token, s | 0.90, 0.84, 0.88 | 0.79, 0.80, 0.79 |
| p99 | 1.34, 1.22, 1.22 | 1.06, 1.05, 1.11 |
| p99 of all other prompts | 2.3, 1.7, 1.4 | 1.3, 1.7, 1.6 |
| Requests finished | 960, 1,038, 1,017 | 999, 1,078, 1,046 |
| Hung up | 244, 243, 244 | 241, 240, 246 |
| Prompts that never began (none is long) | 31, 48, 40 | 26, 47, 37 |
| Dispatch, µs a row | 761, 709, 795 | 736, 700, 746 |
| Coordinators' memory, MB | 7,673, 7,678, 7,711 | 5,774, 5,801, 5,736 |
| The fleet's busiest process, cores | 0.87, 0.83, 0.84 | 0.81, 0.86, 0.80 |
| The emulator's lateness at p99, ms | 8.5, 4.2, 4.2 | 3.7, 4.2, 3.8 |
| Withheld, s | 1, 30, 2 | 8, 1, 2 |

**A layer is about as quick as it was.** Each pair gained 1 to 5% in tokens, which is less than the seeds differ. First tokens come 9 to 21% sooner at p99, and the p99.9 gap was longer in two pairs.
The ways to dispatchers and devices still take about 6 ms. The busiest engine uses 0.82 to 0.85 of a core, and the fleet's busiest process is at or over the 0.8 that we ask for.

## Beside 0.3.1

`real-chat-small` ran once more for each, on seed 88104, with the same cut and bench. **These two did not run in turns.** We had failed to build 0.3.1's kernels in the batch, so it ran minutes later on another such VM.

| | 0.3.1 (`bd8e9b3f`) | 0.4.1 |
| --- | --- | --- |
| Coordinators' memory, MB | 5,411 | 5,456 |
| A layer, ms | 13.9 | 16.5 |
| Of that, at the devices and in the dispatcher | 12.2, 0.8 | 12.3, 3.3 |
| Gap's median, p99 and p99.9, ms | 62, 71, 293 | 69, 75, 154 |
| Reply tokens a second, and with prefill | 3,738, 13,818 | 3,328, 11,309 |
| First token: median, p99, and other prompts' p99, s | 1.33, 2.20, 13.0 | 1.27, 1.69, 15.0 |
| Requests finished, and hung up | 1,393, 301 | 1,244, 309 |
| Long prompts that never began | 25 of 105 | 31 of 92 |
| Dispatch, µs a row | 134 | 114 |
| Withheld, s | 23 | 1 |

Memory is back at 0.3.1's, and it hardly varies between runs. In this one comparison, 0.3.1 still has the quicker layer and does 22% more work.
