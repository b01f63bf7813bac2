# The figures of 0.3.0 on one machine

## The method

`shoal bench FILE --seed N` ran with default settings on a quiet VM of 32 AMD EPYC cores, with the versions in turn. 0.3.0 is `a7839617` for `fifth`, and `6f978177` for the rest. They differ by one constant of the public port.
The fence for a suspended 0.2.1 came later. 0.2.1 and 0.1 were given the bench's gains: [reading first, a core for each shard](emulator.md#a-third-attempt), and fates settled in parts. 0.2.1 also got the newer emulated drafter.

Every token and credit was audited. **No answer was wrong or given twice, no deadline missed, and no credit lost or doubled.**
The p99 gap is the worst window's, and a run's last window may be short. *Withheld* is the CPU that the VM's host took in the timed part. With a star, the market had not settled before the ramp.

## The main job: missed

`fifth.toml` had a ramp of 20 s and 60 timed seconds, with its outage from 20 to 40 s. Every run exited with 1, and only for its pieces a CPU-second, whose limit is 40,000.

| Seeds 12901 to 12903 | 0.1, once | 0.2.1* | 0.3.0 | Over 0.2.1, by the medians | The aim |
| --- | --- | --- | --- | --- | --- |
| p99 gap, ms | 301 | 290, 304, 302 | 240, 230, 229 | 0.76 | 0.6 |
| Median gap, ms | 232 | 227, 231, 232 | 208, 212, 211 | 0.92 | |
| Tokens a second | 3,848 | 4,023, 3,967, 3,958 | 4,407, 4,338, 4,360 | 1.10 | 1.4 |
| Work a second | | 5,466, 5,321, 5,384 | 5,971, 5,809, 5,912 | 1.10 | |
| First token, median, s | 1.55 | 1.12, 1.06, 1.09 | 1.08, 1.10, 1.09 | 1.00 | |
| At p99, s | 1.97 | 1.57, 1.55, 1.55 | 1.47, 1.50, 1.49 | 0.96 | |
| A layer, ms | | 18.4, 18.8, 18.9 | 16.6, 17.0, 16.9 | 0.90 | |
| Of it, at the devices | | 13.6, 14.1, 14.0 | 13.3, 13.8, 13.6 | | |
| In the dispatcher | | 3.5, 3.5, 3.6 | 1.8, 1.7, 1.7 | | |
| A dispatcher's row, µs | | 165, 171, 169 | 136, 141, 139 | 0.82 | 0.6 |
| The store's, µs | | 29, 30, 29 | 17, 16, 16 | 0.54 | |
| Pieces a CPU-second | 37,803 | 28,552, 27,906, 28,268 | 33,563, 32,655, 33,077 | 1.17 | |
| Withheld, s | 2 | 3, 2, 2 | 1, 1, 2 | | |

Under 0.3.0 the busiest dispatcher used 0.83 of a core, and the emulator's busiest shard 0.93. First tokens are no longer [later than 0.2.1's](a-layers-time.md#all-together).

## With drafts: missed

`drafted-tenth.toml` had 40 timed seconds, with its outage from 13 to 26 s. The acceptance is emulated, at 0.7. Every run exited with 1, and only for its tokens.

| Seeds 12911 to 12913 | 0.2.1 | 0.3.0 | By the medians | The aim |
| --- | --- | --- | --- | --- |
| Tokens a second | 4,245, 4,343, 4,185 | 5,869, 6,148*, 6,052* | 1.43 | 6,500 |
| p99 gap, ms | 132, 125, 158 | 120, 110, 98 | 0.83 | 0.75 |
| Median gap, ms | 106, 103, 108 | 76, 71, 74 | 0.69 | |
| First token, median, s | 0.72, 0.69, 0.69 | 1.03, 1.08, 1.07 | **1.55** | |
| At p99, s | 1.00, 1.00, 1.04 | 1.39, 1.35, 1.28 | **1.35** | |
| A layer, ms | 17.0, 16.6, 17.4 | 23.5, 22.4, 23.0 | | |
| Of it, at the devices | 13.2, 12.9, 13.6 | 20.3, 19.6, 20.4 | | |
| A dispatcher's row, µs | 183, 179, 184 | 137, 130, 129 | 0.71 | |
| Withheld, s | 12, 2, 6 | 22, 4, 2 | | |

**The limit is the near GPUs' uplinks,** as [in virtual time](drafts-share-calls.md). One more run of 14 s had counters (seed 12914, 5,894 tokens a second). These are the GPUs in eighths:

| Round trip up to, ms | 9 | 11 | 13 | 15 | 18 | 22 | 27 | 56 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sums, share of the uplink | 0.95 | 0.88 | 0.67 | 0.38 | 0.18 | 0.36 | 0.23 | 0.05 |
| Proofs | 0 | 0 | 0 | 0 | 0 | 0.08 | 0.12 | 0.23 |

A pass had 1.94 drafts, and yielded 2.15 tokens. We had suspected that the emulated drafter was starved, but it was late for 3 passes in 100,000.
More needs [smaller sums](rounded-sums.md), or dispatchers that can afford a job for each draft.

## Real chats: missed

`real-chat-small.toml` had a ramp of 15 s and 36 timed seconds, with its outage from 12 to 24 s. Every run exited with 1, and only for its work, whose limit is 17,000.

| Seeds 12921 to 12923 | 0.2.1 | 0.3.0 | By the medians |
| --- | --- | --- | --- |
| Work a second | 9,545, 8,591, 8,967 | 15,171*, 15,165, 14,855 | 1.69 |
| Reply tokens a second | 2,874, 2,853, 2,767 | 3,733, 3,793, 3,696 | 1.31 |
| Long prompts' first token, p99, s | 25.9, 29.4, 28.2 | 10.0, 10.4, 12.1 | 0.37 |
| Short ones', median, s | 1.23, 1.17, 1.19 | 1.37, 1.33, 1.33 | 1.12 |
| At p99, s | 3.00, 2.18, 1.75 | 2.36, 2.50, 2.20 | 1.09 |
| p99 gap in the first 30 s, ms | 132, 109, 112 | 89, 80, 77 | 0.71 |
| In the last 6 s | 96, 110, 114 | 112, **240**, 120 | 1.09 |
| Median gap, ms | 76, 73, 75 | 66, 63, 65 | 0.87 |
| A layer, ms | 18.7, 18.2, 18.6 | 14.7, 14.3, 14.8 | 0.79 |
| A dispatcher's row, µs | 125, 133, 127 | 118, 118, 125 | 0.93 |
| Withheld, s | 0, 0, 0 | 0, 1, 12 | |

We did not trace why 0.3.0's last window is its worst in all three. Its busiest dispatcher used 0.86 to 0.93 of a core, with the uplinks at 0.54.

## Whole files, once each, on 0.3.0: met

| | Seed | Exit | p99 gaps by window, ms | Median gap | First token: median; p99, s | Tokens a second | A layer, ms | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tenth` | 12931 | 0 | 104, 104 | 91 | 0.66; 0.92 | 4,907 | 14.6 | 6 |
| `limping` | 12932 | 0 | 103, 154, 112 | 93 | 0.67; 1.07 | 4,783 | 14.9 | 3 |
| [A new version](old-versions.md#at-full-size) | 12933 | 0 | 84, 97, 87, 88 | 82 | 0.63; 0.95 | 3,076 | 13.1 | 3 |

Two have no margin. `tenth` must make 4,900 tokens a second. The limp's gap is 1.49 times the one before, where the aim is 1.5; [shorter runs](limping-coordinators.md#what-was-left) had given 1.24 and 1.29.
