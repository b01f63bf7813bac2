# What the fixes of 0.4.0 cost

Two fixes touch every row or token: [the record of unpaid calls](unpaid-calls.md), and [the store's charges](charges.md). Their own pages time each alone, on shared cores. This page times all fixes together.

`scenarios/fifth.toml` ran on a quiet 32-core AMD EPYC VM, in turns, with the emulator of `a18ae757` on both sides. Every token and credit was audited, and right. All six runs missed the file's limit on `pieces_per_core_s`.

| Seed | Coordinators | A layer, ms | p99 gap, s | Median gap, s | First token, s | Reply tokens/s | Dispatcher, µs a row | Engine | Front | Steward | Withheld by the host, CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 41401 | 0.3.1 | 18.1 | 0.260 | 0.229 | 1.55 | 4,051 | 150.6 | 63.4 | 23.2 | 3.4 | 102 |
| | `a18ae757` | 18.3 | 0.269 | 0.229 | 1.66 | 4,014 | 157.0 | 65.5 | 21.5 | 4.4 | 27 |
| 41402 | 0.3.1 | 17.5 | 0.265 | 0.217 | 1.55 | 4,208 | 146.9 | 63.3 | 24.1 | 3.2 | 3 |
| | `a18ae757` | 17.7 | 0.265 | 0.220 | 1.54 | 4,159 | 152.0 | 63.8 | 21.5 | 4.2 | 6 |
| 41403 | 0.3.1 | 17.2 | 0.234 | 0.214 | 1.54 | 4,283 | 143.8 | 61.2 | 24.5 | 3.1 | 3 |
| | `a18ae757` | 17.7 | 0.266 | 0.220 | 1.56 | 4,147 | 151.6 | 63.2 | 21.6 | 4.2 | 10 |

- **0.4 made 1 to 3% fewer tokens in each pair.** A row costs its dispatcher 5 to 8 µs more.
- In all three runs of 0.4 the last window was the worst, at 0.265 to 0.269 s. That was so in one run of 0.3.1. The cause is not known.
- A front's CPU fell by a tenth, although a token alone had measured dearer. We did not find out why.
- [With real bytes](real-bytes-benchmark.md#on-32-cores), where a row costs four times as much, no difference shows.
