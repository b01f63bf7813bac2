# The figures of `54de758`

This was the dispatcher just rebuilt as [tables and a tick](tables-and-tick.md). The method is that of [the performance page](../docs/performance.md), which has today's figures.

## The main job

40,000 devices, of which 2,000 are GPUs that lend 12 GB; 5,000 chats; 60 layers; a carrier is lost at peak. It ran in parts, alternately with version 0.1,
on 24 AMD EPYC VMs of 8 cores: 16 coordinators, and 8 for the fleet and the clients.

```sh
shoal bench scenarios/collective.toml --coordinators 16 --seed 6102 --part coordinator:0 \
    --hosts hosts.toml --start-at TIME --out records      # and so on, for each part
```

| version; seeds 6101 to 6103 | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- |
| This | 2.80, 2.70, 2.21 | 2.04, 2.02, 1.91 | 6.8, 6.7, 6.3 | 2,290, 2,340, 2,492 |
| 0.1 | 2.82, 2.85, 2.81 | 2.25, 2.07, 2.15 | 6.8, 7.1, 6.8 | 2,105, 2,249, 2,195 |

![The gap and the tokens a second through the run of seed 6102](collective-54de758.png)

Of a layer's 32 to 35 ms, devices took 17, the VMs' network 9 to 12 and coordinators 5. The busiest dispatcher used 0.6 of its core, and the uplinks were 23% full.
Without the buffer the gap was 2.6 to 2.9 s. These VMs share their hosts: in our first two runs, the gap is that of the chats on one or two coordinators that lost 10 to 19% of their CPU,
since fronts don't avoid a slow engine. In the third, none lost over 5%, and in 0.1's third, one lost 12%. On quiet VMs [version 0.1 gave 1.5 s](figures-of-0.1.md).
One run of `drafted.toml`, with an emulated acceptance of 0.7 and seed 6103, gave a gap of 2.69 s, a first token of 8.9 s and 2,577 tokens/s.
Real prompts and `everything.toml` [last ran at this size](figures-of-e50028a.md) on an earlier dispatcher.

## A fifth, on one machine

`shoal bench scenarios/fifth.toml --seed N`, for N = 5501 to 5503, on a 32-core AMD EPYC VM that ran nothing else, alternately with version 0.1.
For both, the emulated fleet was kept off the coordinators' cores.

| version | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- |
| This | 0.29, 0.25, 0.24 | 0.24, 0.22, 0.22 | 1.7, 1.7, 1.6 | 3,755, 4,059, 4,111 |
| 0.1 | 0.33, 0.30, 0.31 | 0.26, 0.23, 0.23 | 2.0, 1.9, 2.0 | 3,407, 3,826, 3,911 |

Of a layer's 18 to 20 ms, devices took 13 to 14, and coordinators 4 to 5. A row cost a dispatcher 150 to 165 µs, and an engine 63 to 68. Without the buffer the gap was 0.5 s.
The other fifths ran once each on that machine:

| scenario | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- |
| `small-gpus-fifth`: GPUs lend 7 GB | 0.34 | 0.29 | 2.2 | 3,225 |
| `phones-fifth`: no GPUs | 0.54 | 0.50 | 3.5 | 1,877 |
| `stars-fifth`: the best devices slow down, and the leader is killed | 0.57; 1.11 in an earlier run | 0.23 | 40 | 3,003 |
| `real-chat-fifth` | 0.42 | 0.26 | 36; long prompts 102 | 2,216; 6,933 with prompts |

## Other fleets

`shoal family SEED --load X > f.toml; shoal bench f.toml`, for seeds 8227 to 8246, on which nothing was tuned. One run each, on 8-core VMs:

| load | figure | median seed | worst |
| --- | --- | --- | --- |
| 1.5 x the bound | Work over the bound | 0.89 | 0.46, 0.59 |
| 0.5 x | The gap | 0.13 s | |
| | The gap over the median gap | 1.5 | 1.8 |
| | Requests refused | None | None |

Under overload, the engines [hold prompts back](../docs/engine.md) to keep the running chats' pace, so first tokens wait and some fleets stay part idle.
