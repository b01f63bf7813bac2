# The yardstick

Commit `941d3bf185bff6c8dc7ecc58dfcee1058b4e7bcf`, tagged `baseline`, is the first that ran
`shoal bench scenarios/fifth.toml --coordinators 1` to the end with no broken promise. It already has the C kernels,
earliest-finish dispatch and hedging, and returns every proof with its sum.

Its first run was on a 32-core machine that other work loaded heavily, so it shows the promises, not the speed:
88,455 tokens checked and none wrong, no credit lost or doubled, a p99 gap of 4.7 s, a median of 0.96 s, 792
tokens/s and 19,800 pieces per coordinator CPU-second.

The run before it lost 112 pieces of credit while dispatchers crashed again and again. We suspect a worker's race,
found later, that put claims on a connection which had just closed and then waited for ever.

[Version 0.1](figures-of-0.1.md#against-the-first-version) was timed against it. The baseline has no Makefile:
install it with `pip install -e '.[coordinator]'`.

## Figures before convoys

These are what led to [convoys](convoys.md). The main job ran on 31 VMs, picked for losing little CPU to their hosts.

| seed | gap | median gap | tokens/s | pieces a CPU-second | most CPU that a coordinator lost |
| --- | --- | --- | --- | --- | --- |
| 41 | 2.07 s | 1.64 s | 2,790 | 48,000 | |
| 51 | 2.86 s | 1.82 s | 2,494 | 42,200 | 17% |
| 61 | 5.65 s | 1.97 s | 2,148 | 38,400 | 30% |

The later runs, at 1.47 and 1.50 s, were on VMs that lost none. So the hosts explain an unknown part of that gain. On one
machine, `fifth.toml` went from 0.30 to 0.32 s and 3,650 tokens/s, to 0.23 to 0.30 s and 3,700 to 4,050.

| | before convoys | with them, on a machine loaded by other work or before the last fixes |
| --- | --- | --- |
| `fifth.toml --coordinators 1`, on a contended host | 2.39, 0.69 and 0.48 s, against the baseline's 2.62, 3.27 and 5.46 s | |
| `long-prompts` and `far-devices`, against the usual | 1.93 and 1.59 x on VMs; 1.24 and 1.1 x on one machine | |
| `overload` | A gap of 1.42 s; 429 after 1.2 s at p99, and 4.5 s on VMs | A gap of 2.3 s, 3,235 tokens/s; 429 after 0.80 s |
| A lone chat, against its floor | 1.22 x | 1.22 x |
| Other fronts' longest pause in `faults.toml` | Over 2 s in three of ten seeds: 3.0, 3.4 and 7.5 s | Over 2 s in one of five: 2.16 s |
| The soak, on VMs | A gap of 0.51 s, and 13.5 GB. It missed the limits for the first token and for CPU | |
| Beside hivemind, on a busy machine, at 1, 32, 256 and 1,024 rows | 6.0, 2.4, 0.9 and 0.6 x | |
| Granite against bfloat16 `transformers`, on busy cores, at 1 and 32 chats | 1.9 and 1.7 x | |
