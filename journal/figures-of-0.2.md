# The figures of 0.2.0 and 0.2.1

These stood in the manual until 0.3.0 was measured. They use toy experts and toy-width attention, with emulated devices that are charged at full size. No run broke a promise.

*The gap* is the p99 time between a chat's tokens in the run's worst 30 s. A [release buffer](../docs/engine.md) evens the gaps at the cost
of the first token, so read them together. *First token* is the p99 for prompts of up to 64 new tokens. [The report's fields](../scenarios/README.md)
are defined with the scenarios. Figures of fleets are version 0.2.0's, unless they say otherwise.

## The main job

40,000 devices, of which 2,000 are GPUs that lend 12 GB; 5,000 chats; 60 layers; a carrier is lost at peak. It ran in parts, alternately with version 0.1,
on 24 AMD EPYC VMs of 8 cores: 16 coordinators, and 8 for the fleet and the clients.

```sh
shoal bench scenarios/collective.toml --coordinators 16 --seed 9402 --part coordinator:0 \
    --hosts hosts.toml --start-at TIME --out records      # and so on, for each part
```

| version; seeds 9401 to 9403 | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- |
| 0.2.0 | 3.15, 2.52, 2.28 | 2.16, 1.96, 1.85 | 6.0, 6.0, 5.9 | 2,208, 2,417, 2,577 |
| 0.1 | 3.34, 2.75, 3.31 | 2.24, 2.13, 2.12 | 7.0, 6.4, 6.8 | 2,079, 2,197, 2,204 |

![The gap and the tokens a second through the run of seed 9402](collective-0.2.0.png)

Of a layer's 31 to 36 ms, devices took 17 to 18, the VMs' network 8 to 12 and coordinators 5 to 6. The busiest dispatcher used 0.57 of its core, and the uplinks were a quarter full.
These VMs share their hosts, and the worst of them lost 4 to 10% of its CPU. In our first run, 4,000 devices were still downloading. In 0.1's third, a coordinator was out of reach for 3 s, and its next worst window had 3.04 s.
Both versions miss the file's limit on CPU for a piece.

These ran once each on quieter VMs of that kind, at `5f42106`, before dispatchers put replies first. [The journal](full-scale.md) has their seeds and causes.

| scenario | gap, s | first token, s | tokens/s | with prompts |
| --- | --- | --- | --- | --- |
| `collective` for 60 s, without its outage | 1.73 | 4.9 | 3,060 | 4,102 |
| `drafted`, at an emulated acceptance of 0.7 | 1.54 | 9.1 | 4,048 | 5,457 |
| `real-chat` | 2.41 | 10.5; long prompts 185 | 2,150 | 10,185 |
| `everything`: real chats, liars, a publish and the leader killed | 3.36 | 78; long prompts 292 | 1,835 | 6,414 |
| 100,000 devices and 12,500 chats for 60 s, on 60 VMs, not yet settled | 5.36 | 13.6 | 5,551 | 7,451 |

## A fifth, on one machine

In [three pairs of runs of 30 s](a-layers-time.md#all-together), 0.3.0 had 0.74 of 0.2.1's gap and made 9% more tokens. Its first tokens took 0.4 s longer.

With half the layers, each cell has [two cores](several-cores-a-layer.md). In [single runs](several-cores-a-layer.md#what-it-gained), `tenth.toml` made 4,918 tokens a second at 14.4 ms a layer.
`drafted-tenth.toml`, cut to 22 s, made 5,450 at a gap of 0.11 s, against 0.2.1's 4,185 at 0.14 s, and misses its limit of 6,500. Its first token took 2.0 s against 1.1.

Whole runs are of earlier versions: `shoal bench scenarios/fifth.toml --seed N`, for N = 9504 to 9506, on a 32-core AMD EPYC VM, with the two versions of a table alternately.
*Withheld* is the CPU time that the VM's host took from it, of about 5,000 s.

| version | gap, s | median gap, s | first token, s | tokens/s | withheld, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.1, at `779eab0` | 0.37, 0.30, 0.33 | 0.26, 0.23, 0.25 | 1.8, 1.6, 1.5 | 3,575, 3,930, 3,783 | 106, 4, 15 |
| 0.2.0 | 0.31, 0.27, 0.33 | 0.25, 0.22, 0.22 | 1.5, 1.3, 1.4 | 3,755, 4,178, 4,191 | 260, 26, 9 |

Without the release buffer, 0.2.1's gap was 0.40 to 0.48 s. The rest of this section is from another such VM, where the emulated fleet was kept off the coordinators' cores.

| version | gap, s | median gap, s | first token, s | tokens/s | withheld, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 0.28, 0.28, 0.34 | 0.22, 0.21, 0.24 | 1.4, 1.3, 1.4 | 4,122, 4,278, 3,887 | 14, 5, 122 |
| 0.1 | 0.39, 0.34, 0.32 | 0.25, 0.24, 0.24 | 2.1, 2.0, 2.0 | 3,419, 3,740, 3,753 | 194, 31, 7 |

Of a layer's 17.5 to 19.3 ms, devices took 13.5 to 14.2, and coordinators 2.6 to 3.5. [The devices alone](replies-first.md#the-limits) allow no gap under 0.145 s.
A row cost a dispatcher 146 to 160 µs, and an engine 56 to 61. Without the buffer the gap was 0.34 to 0.39 s. Both versions miss the limit on CPU for a piece here too.

A second such VM had slower cores and a crowded host. Seeds 9501 to 9503 ran there, alternately:

| scenario, version | gap, s | median gap, s | first token, s | tokens/s | withheld, s |
| --- | --- | --- | --- | --- | --- |
| `fifth`, 0.2.0 | 0.72, 0.50, 0.30 | 0.24, 0.24, 0.22 | 2.8, 2.3, 1.3 | 3,067, 3,416, 4,156 | 576, 389, 68 |
| 0.1 | 1.81, 0.33, 0.52 | 0.26, 0.25, 0.24 | 17, 2.0, 2.2 | 2,691, 3,502, 3,395 | 443, 152, 207 |
| `small-gpus-fifth`, 0.2.0: GPUs lend 7 GB | 0.36, 0.34, 0.34 | 0.28, 0.29, 0.28 | 1.7, 1.7, 1.7 | 3,320, 3,244, 3,308 | 38, 56, 21 |
| 0.1 | 5.2, 3.4, 3.0 | 1.1, 1.3, 1.3 | 104, 102, 103 | 291, 284, 277 | 31, 5, 3 |
| `real-chat-fifth`, 0.2.0 | 0.85, 0.46, 2.23 | 0.30, 0.28, 0.30 | 4.0, 11, 7.5 | 2,227, 2,367, 2,208; with prompts 6,900 to 7,500 | 236, 293, 248 |
| 0.1 | 2.93, 0.64, 1.23 | 0.39, 0.34, 0.42 | 36, 43, 35 | 1,480, 1,600, 1,399 | 56, 179, 173 |

These ran on the first VM:

| scenario, seed | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- |
| `real-chat-fifth`, 9513 | 0.32 | 0.24 | 2.3; long prompts 50 | 3,032; 11,243 with prompts |
| The same, with emulated drafts | 0.33 | 0.25 | 2.4; long prompts 40 | 3,058; 11,503 with prompts |
| `phones-fifth`, 9512: no GPUs | 0.48 | 0.46 | 2.6 | 2,083 |
| `stars-fifth`, 9511 and 9515: the best devices slow down, a version is published, and the leader is killed | 2.43, 0.72 | 0.19, 0.18 | 24, 21 | 3,646, 4,058 |

## Other fleets

`shoal family SEED --load 1.5 > f.toml; shoal bench f.toml` offers a drawn fleet half as much again as its bound. Seeds 9211 to 9216 ran for 60 s each, on five cores.
They did 0.40 to 0.90 of the bound, and 0.78 at the median. On five of them, the two dispatchers' cores were the limit. [The journal](strained-batches.md#fresh-seeds) has each.

Under overload, the engines [hold prompts back](../docs/engine.md) to keep the running chats' pace, so first tokens wait and some fleets stay part idle.

## A lone chat, and long prompts

| job | command | measured |
| --- | --- | --- |
| Granite, with workers 15 ms away, on 20 prompts | `python -m benchmarks.engine.drafts MODEL DRAFTER --every 2 --max-tokens 48` | SmolLM2's drafts made replies 1.96 times as fast; lookup alone 1.06 |
| A prompt of 4,000 tokens on an idle fifth | `shoal bench scenarios/speed/long-prompt.toml --seed 9514` | 3.7 s to the first token |
| Granite's calls of 12 tools, constrained against unconstrained | `python -m benchmarks.model.tools MODEL --seeds 3 --first-seed 10` | All 156 were valid. None of the 143 that are valid without the constraint changed |
| Granite's facts under schemas that push it, in 129 prompts | `python -m benchmarks.model.facts MODEL` | Of 153, 151 were right at temperature 0 and 148 at 1, as with a plain mask. One was refused, and no reply was cut |
| Twelve prompts of 1,900 tokens at once, on Granite | `python -m benchmarks.engine.long_prompts burst MODEL` | A running chat's p99 gap rose from 0.05 to 0.08 or 0.09 s, in three runs |
