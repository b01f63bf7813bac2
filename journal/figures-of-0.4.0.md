# The figures of 0.4.0

Every run of a scenario or of one layer that was timed on a quiet machine after [carriers](carriers.md), the worse ones too. Benchmarks of other parts are with their decisions.

## Method

Each batch had a fresh VM with 32 vCPUs. Where we looked it was an AMD EPYC of Zen 3, with AVX2 and no AVX-512. Its vCPUs scale like hyperthreads. It shares its host: a run is marked * if the host withheld over 45 CPU-seconds.
Within a table, older code ran under the newer bench, [by `--release`](../scenarios/README.md#comparing-with-another-release), unless a note says otherwise. So compare within a table.
Devices, drafts and the card are emulated. **No run of the product's own code broke a promise;** [a faulty experiment did](#an-experiment-that-broke-a-promise). A cut of 15 + 30 s is the ramp and the timed part. A gap's three figures are its median, p99 and p99.9.

## The release

The code and the bench were `9dfbff9f`. Only a worker's rule for resting changed after it. It ran in turns with 0.3.1. *Withheld* is the CPU that the host took over a whole run.

`real-bytes`, cut to 8 + 20 s, with 16 processes for the fleet:

| Seeds 65001 to 65003 | 0.3.1 | 0.4.0 |
| --- | --- | --- |
| Tokens a second | 1,273, 1,429, 1,387 | 2,507, 2,636, 2,660 |
| A layer, ms | 56.3, 50.3, 52.0 | 25.8, 25.1, 24.8 |
| Of that, at the devices | | 12.9, 14.1, 13.1 |
| In the dispatcher | 32.8, 26.6, 29.7 | 3.2, 2.9, 2.7 |
| In the engine | 1.3, 1.1, 1.2 | 1.8, 1.4, 1.4 |
| On the way to dispatchers and devices | | 7.1, 6.3, 7.1 |
| Median gap, ms | 207, 184, 191 | 88, 85, 84 |
| p99 | 236, 217, 217 | 121, 100, 98 |
| p99.9 | 293, 418, 407 | 237, 179, 215 |
| First token at p99, s | 1.39, 1.29, 1.27 | 1.26, 1.17, 1.09 |
| Dispatch, µs a row | 600, 534, 538 | 814, 776, 744 |
| Engines, µs a row | 389, 357, 369 | 494, 480, 464 |
| Memory, GB | 5.4 to 5.5 | 7.7 |
| The fleet's busiest process, cores | 0.35 to 0.38 | 0.78 to 0.82 |
| Withheld, s | 2, 0, 0 | 2, 2, 13 |

**It makes 1.8 to 2.0 times the tokens, at about half the p99 gap.** That misses the aims: 2.2 times, a layer in 20 ms, and 0.6 of dispatch's CPU for a row, which is 1.4 times as much instead.

`real-chat-small`, cut to 20 + 30 s with no outage. **These three pairs measured the host,** which took 5 to 28% of all the CPU, and less in each run than in the one before. So they favour 0.4.0, which ran second.

| Seeds 65001 to 65003 | 0.3.1 * | 0.4.0 * |
| --- | --- | --- |
| Withheld, s | 1,007, 610, 522 | 765, 568, 192 |
| Reply tokens a second | 1,353, 2,409, 2,752 | 1,857, 2,247, 3,168 |
| With prefill | 6,506, 9,713, 10,278 | 8,136, 9,354, 12,960 |
| A layer, ms | 48.0, 24.9, 21.0 | 33.1, 27.7, 20.0 |
| Median gap, ms | 214, 109, 90 | 143, 117, 84 |
| p99 | 287, 141, 142 | 175, 133, 97 |
| p99.9 | 757, 167, 164 | 273, 246, 166 |
| First token at p99, s | 2.0, 2.0, 1.9 | 1.6, 1.5, 1.9 |
| For long prompts | 16.7, 17.7, 14.2 | 15.6, 12.7, 7.8 |

Then one pair each ran on seed 65004. Real chats were cut as above, and `drafted-tenth` to 15 + 30 s.

| Scenario | Code | Withheld, s | Reply tokens a second | With prefill | A layer, ms | Gap, ms | First token: median, p99, and long prompts' p99, s | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-chat-small` | 0.3.1 * | 423 | 2,922 | 10,869 | 19.2 | 83, 136, 184 | 1.37, 1.88, 12.2 | 5.3 |
| | 0.4.0 * | 54 | 3,180 | 13,112 | 19.0 | 81, 88, 108 | 1.47, 1.90, 9.2 | 8.6 |
| `real-chat-drafted-small` | 0.3.1 | 13 | 3,801 | 14,158 | 16.1 | 58, 73, 428 | 1.36, 2.51, 13.0 | 5.5 |
| | 0.4.0 | 26 | 3,997 | 13,122 | 27.6 | 52, 60, 250 | 1.65, 2.17, 14.1 | 8.8 |
| `drafted-tenth` | 0.3.1 | 4 | 6,100 | 8,273 | 22.5 | 73, 84, 92 | 1.07, 1.29, 1.5 | 5.6 |
| | 0.4.0 | 3 | 5,334 | 7,260 | 27.4 | 76, 88, 208 | 1.36, 1.65, 2.1 | 7.4 |

- **`real-chat-small` has no fair pair.** 0.3.1's one quiet run, in the next section, had another seed. Beside it, 0.4.0's quietest has a p99 gap of 88 ms against 76, and 5% less work. Its long prompts wait 9.2 s against 16.7. The aims were 20,000 tokens of work and 6 s.
- **With real chats and drafts the p99 gap is 17% shorter,** for 7% less work. The aim was 47 ms, with no less work.
- **`drafted-tenth` is worse in every figure.** It makes 13% fewer tokens, and first tokens come 28% later at p99, where a tenth was allowed. The aims were 70 ms and 6,700 tokens.

We did not time `fifth`, `small-gpus-fifth`, `rush-small`, a lone chat or a weak drafter on this code, nor the first release beside it.

## Real chats before the last changes to the pace

Single pairs, cut to 20 + 30 s. [Real chats' gap](real-chats-gap.md) has the sweeps that followed, and [the hop](the-hop.md) has those of carriers.

| Scenario | Code | Reply tokens a second | With prefill | p99 gap, ms | Long prompts' first token at p99, s |
| --- | --- | --- | --- | --- | --- |
| `real-chat-small` | 0.3.1 * | 3,401 | 12,363 | 86 | 13.4 |
| | `e7145a92` * | 2,445 | 12,622 | 158 | 5.0 |
| `real-chat-drafted-small` | 0.3.1 * | 3,381 | 12,503 | 85 | 13.3 |
| | `e7145a92` * | 2,982 | 14,674 | 128 | 6.5 |
| `real-chat-small`, seed 64001 | 0.3.1 | 3,579 | 13,872 | 76 | 16.7 |
| | `13e6a516` | 3,173 | 13,099 | 115 | 9.2 |

In the last pair a layer took 15.0 and 18.2 ms. The devices' part grew from 10.2 to 14.4 ms, and the coordinators' fell from 4.2 to 2.3.
On a disturbed host, single pairs of 0.3.1 and `13e6a516` made 1,245 and 2,421 tokens a second on `real-bytes`, and 3,433 and 3,782 on `fifth`.

## An experiment that broke a promise

A sweep of dispatchers' rules ran by mistake on a source that lacked one of them. Two such runs reported 73,717 and 95,393 credits lost, and no wrong answer.
In the second, whose logs we read, dispatchers crashed 150 times, and 200 devices still held claims when the ledger was read. The bench counts an unsettled claim as lost.
We infer that the unknown rule made each dispatcher crash whenever its turn came, to the very end. The same sweep on its own source broke no promise. These runs don't show whether those claims would have been paid once the crashes stopped.

## Beside 0.3.1

This was before the last changes to the pace and to carriers. The code and the bench were `536e9822`. Each scenario ran in three pairs, in turns, on seeds 63001 to 63003.

| | Tokens a second | A layer, ms | Median gap, ms | p99 | p99.9 | First token at p99, s | Dispatch, µs a row | Engines | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-bytes`, 8 + 20 s, 0.3.1 | 1,276, 1,394, 1,335 | 57.2, 52.1, 54.2 | 204, 188, 198 | 244, 222, 229 | 403, 243, 374 | 1.27, 1.12, 1.23 | 615, 549, 577 | 419, 376, 388 | 5.5 |
| `536e9822` | 2,329, 2,700, 2,625 | 28.9, 24.9, 25.7 | 98, 84, 87 | 120, 99, 105 | 183, 199, 185 | 1.19, 1.01, 1.00 | 812, 736, 753 | 508, 458, 472 | 7.4 |
| `drafted-tenth`, 15 + 30 s, 0.3.1 | 5,754, 5,967, 6,087 | 23.3, 23.2, 22.6 | 80, 75, 73 | 109, 86, 84 | 196, 99, 100 | 1.25, 1.27, 1.34 | 145, 136, 133 | 52, 51, 51 | 5.5 |
| `536e9822` | 5,417, 5,404, 5,402 | 28.1, 28.2, 28.1 | 79, 79, 78 | 91, 91, 91 | 203, 203, 199 | 1.28, 1.28, 1.28 | 163, 166, 162 | 50, 50, 49 | 7.3 |

- **With real bytes it makes 1.8 to 2.0 times the tokens, at under half the p99 gap.** A row costs dispatch a third more CPU. The fleet had 16 processes, of which the busiest used 0.83 to 0.88 of a core. That is over the 0.8 that we ask for, and it was 4 to 6 ms late at p99.
- **At toy width with drafts it makes 6 to 11% fewer.** In two of the three pairs its p99 gap is 6 to 9% longer, and its p99.9 gap twice as long. First tokens no longer come later.
- Both releases' p99 gaps on `drafted-tenth` are shorter here than further down, probably because the bench's clients no longer add their own delays.

## Real bytes

`real-bytes.toml`, with 16 processes for the fleet. At about `2bd8079e` three pairs ran in turns, of which only the ranges survive:

| | A layer, ms | Tokens a second | p99 gap, s | Dispatch, µs a row |
| --- | --- | --- | --- | --- |
| 0.3.1 | 54 to 56 | 1,334 to 1,366 | 0.22 | 568 to 587 |
| `2bd8079e` | 25.7 to 26.2 | 2,515 to 2,565 | 0.125 | 766 to 783 |

Single runs, cut to 8 + 20 s. The first three had seed 61021 and their own benches. The others had seed 61022 and the bench of `89260415`.

| | A layer, ms | Tokens a second | Gap, ms | Dispatch, µs a row | Memory, GB | The emulator's lateness at p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `8466cd00` * | 27.8 | 2,330 | 106, 135, 226 | 817 | 9.0 | 5 |
| With a porter | 26.4 | 2,453 | 98, 125, 286 | 840 | 9.6 | 5 |
| That code with `carriers=2`, and so no porter | 25.2 | 2,626 | 91, 118, 231 | 698 | 7.9 | 3 |
| `4bd2419c`, before [sockets in C](a-rows-bytes.md) | 28.2 | 2,319 | 105, 140, 182 | 883 | 9.6 | 4 |
| `89260415`, with them | 27.2 | 2,415 | 103, 131, 205 | 834 | 7.3 | 4 |
| Small packets (`real-bytes-paced.toml`), 0.3.1 | 65.4 | 1,119 | 230, 496, 793 | 772 | 5.5 | 5 |
| Small packets, `4bd2419c` | 43.4 | 1,560 | 154, 247, 499 | 1,423 | 9.7 | 48 |
| Small packets, `89260415` | 40.3 | 1,679 | 145, 268, 613 | 1,169 | 7.3 | 40 |

The last two measured the emulator as much as the product. In one run, two carriers beat the default's four.

## One layer at a fixed rate

`python -m benchmarks.dispatch.real_bytes --rows N`. The coordinator has 16 cores unless the line says otherwise.

| Code | Offered | Carried | A reply's median and p99, ms | Dispatch, µs a row | Its busiest process |
| --- | --- | --- | --- | --- | --- |
| About `2bd8079e` | 12,900 | 8,900 to 9,300 | A median over 3,000 | | Full |
| The first porter | 12,900 | 7,094 | 151, 638 | 731 | 1.00 |
| `feb5d149`, with 12 carriers and 2 porters * | 12,900 | 9,931 | 171, 416 | 690 | 0.99 |
| `e5f22e04`, on 24 cores | 12,900 | 13,103 | 42, 87 | 580 | 0.94 |
| `e5f22e04` | 11,000 | 11,051 | 18, 39 | 545 | 0.89 |
| `536e9822`, on 24 cores | 12,900 | 10,189 | 125, 231 | 697 | 0.99 |
| `13e6a516` *, three runs | 12,900 | 11,255, 7,771, 5,404 | | | |
| `13e6a516` * | 11,000 | 11,002 | A median of 25 | | |
| `9dfbff9f`, on 24 cores | 12,900 | 12,693 | 30, 482 | 568 | 0.97 |

In the third run, 13 cores idled while the dispatcher's own process was full. The fourth still logged jams of about 3 s, and its checks took 4.3 s at p99.
**The sixth run lost that rate again.** Unlike the fourth and fifth, its code splits prompts' rows under strain, and a row brought 75 kB from devices in place of 50. It also had another seed. So that rule is back, as in `e5f22e04`.
The last run carried 10,343 in its first window, and 12,936 to 13,475 in the other five. It left 4,170 rows unsent, and its emulator was 140 ms late at p99. The aim was a steady 12,900, with a median under 20 ms.

## Why `drafted-tenth` had become slower

It was cut to 15 + 30 s, on seeds 61001 and 61002, under the bench of `db69dbd3`.

| | Tokens a second | Thousand rows a second | Drafts kept | A layer, ms | Of that, to devices | p99 gap, ms | p99.9 | Dispatch, µs a row | Its busiest process |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 5,857, 5,940 | 59, 59 | 0.58 | 23.6, 23.0 | 0.5 | 105, 110 | 150, 150 | 137, 139 | 0.78 |
| `aaf59052`, the last with the split by role | 5,676, 5,944 | 57, 59 | 0.58 | 24.4, 23.2 | 0.5 | 105, 99 | 158, 131 | 149, 146 | 0.82 |
| `07857257`, with carriers | 5,334, 5,404 | 54, 54 | 0.58 | 26.6, 26.2 | 2.7 | 105, 106 | 144, 143 | 172, 173 | 0.70 |
| That with `carriers=0` | 5,189, 4,838 | 50, 43 | 0.60, 0.64 | 24.8, 22.8 | 0.2 | 99, 106 | 140, 138 | 120, 140 | 0.93 |
| `db69dbd3`, with [scheduling by lead](scheduling-by-lead.md) too | 4,917, 5,093 | 56, 58 | 0.50 | 31.9, 30.4 | 3.3 | 114, 111 | 202, 194 | 171, 168 | 0.73 |
| That with `carriers=0` | 5,208, 5,215 | 51, 48 | 0.58, 0.60 | 24.7, 22.8 | 0.2 | 94, 99 | 213, 192 | 118, 126 | 0.93 |

- **Carriers in place of the split cost 9% of the tokens.** Their hop adds 2 ms to a layer. Turning them off is no cure, since one process is then full. The split had two cores for planning.
- **The commits that brought scheduling by lead cost 6% more.** They send more rows for fewer tokens. We did not bisect them.

Then came these single runs, each under its own bench:

| | Seed | Tokens a second | A layer, ms | Gap, ms |
| --- | --- | --- | --- | --- |
| Calls go to carriers right after the tick * | 61001 | 4,839 | 32.4 | 91, 119, 166 |
| That with a porter | 61001 | 4,693 | 33.8 | 93, 113, 183 |
| `feb5d149` * | 61001 | 4,782 | 33.1 | 86, 125, 192 |
| That with `carriers=1` | 61001 | 4,627 | 34.5 | 94, 116, 286 |
| That with no pinned cores | 61001 | 4,811 | 32.6 | 89, 104, 187 |
| `0dd18e15` | 62002 | 4,994 | | 84, 111, 160 |
| With [new rules for drafts and pace](needed-pace.md) | 62002 | 5,315 | | 79, 102, 198 |

So neither pinning nor the number of carriers was the cause.

## Other scenarios, once each

| Scenario | Code | Reply tokens a second | With prefill | A layer, ms | Gap, ms | First token at p99, short and long prompts, s |
| --- | --- | --- | --- | --- | --- | --- |
| `speed/lone-chat`, 5 + 20 s | 0.3.1 | 7.3 | | 10.4 | 128, 132, 133 | 0.49 |
| | `85e4576c` | 7.1 | | 10.7 | 135, 140, 140 | 0.46 |
| `real-chat-small`, 20 + 30 s, no outage | `feb5d149` | 3,033 | 14,778 | 20.4 | 91, 117, 419 | 2.2, 5.0 |
| | `e5f22e04` * | 3,144 | 13,852 | 19.4 | 85, 118, 244 | 2.2, 5.8 |
| `real-chat-drafted-small`, two windows of 30 s | `0dd18e15` * | 3,411, 3,686 | 15,573, 15,375 | | 73, 90, 474; 70, 83, 459 | 3.3, 9.4 |
| `rush-small`, its calm window and its crowd's | `0dd18e15` | 1,576, 2,220 | 6,642, 13,333 | | 60, 66, 105; 76, 166, 626 | 3.8, 16.4 |
| | With the new pace | 1,624, 2,173 | 6,721, 12,692 | | 56, 59, 124; 72, 116, 615 | 3.1, 18.5 |
| `real-width-fifth` | `85e4576c` | 100 | 143 | 64.8 | 881, 1,360, 1,700 | 9.3, 8.9 |
| | `047bd9d5` | 108 | 153 | 59.4 | 847, 1,110, 1,390 | 8.8, 8.5 |
| `whole-server` | `85e4576c` | 690 | 3,315 | 116 | 312, 592, 902 | 4.1, 36 |
| That cut to 20 + 25 s, with 16 processes for the fleet | `047bd9d5` | 981 | 4,328 | 82 | 195, 385, 853 | 3.7, 28 |
| `whole-server-slow-card`, likewise | `047bd9d5` | 1,214 | 4,268 | 63 | 150, 329, 644 | 3.4, 28 |

- The lone chat's coordinators took 3.7 GB under 0.3.1, and 4.0 GB after. In both, the report's way to dispatchers was negative, so a layer's parts can't be trusted with one chat.
- **The three runs of a whole server measured the emulator,** which was 95, 600 and 436 ms late at p99. Only their CPU times count: 1,130, 888 and 900 µs a row, against an aim of 450.
- Granite gave one chat 22.9 tokens a second under 0.3.1 and 26.9 under `e5f22e04`, on 8 vCPUs. Each side's replies ranged from about 20 to over 40, so that shows no gain.
