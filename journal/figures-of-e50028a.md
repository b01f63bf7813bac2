# The figures of `e50028a`

This was the release that served any fleet, and was slower than [the first](figures-of-0.1.md) on the main job. The method is that of
[the performance page](../docs/performance.md), which has today's figures.

## The main job

40,000 devices, of which 2,000 are GPUs that lend 12 GB; 5,000 chats; 60 layers; a carrier is lost at peak. Each file ran once, in parts,
on 26 AMD EPYC VMs of 8 cores: 16 coordinators, and 10 for the fleet and the clients. Their network took 2 to 4 ms a round trip.

```sh
shoal bench scenarios/collective.toml --coordinators 16 --seed 2104 --part coordinator:0 \
    --hosts hosts.toml --start-at TIME --out records      # and so on, for each part
```

| scenario, seed | gap | without the buffer | median gap | first token | reply tokens/s | work/s, of a bound of 12,900 |
| --- | --- | --- | --- | --- | --- | --- |
| `collective`, 2104 | 2.52 s | 2.94 s | 2.01 s | 8.8 s | 2,331 | 3,142 |
| `real-chat`, 2105 | 3.71 s | 4.58 s | 2.95 s | 16 s; long prompts 279 s | 1,338 | 5,594 |
| `drafted`, 2106, with an emulated acceptance of 0.7 | 4.49 s | 7.17 s | 2.43 s | 38 s | 1,919 | 2,712 |
| `everything`, 2107: real chats, such drafts, liars, a publish and the leader killed | 7.42 s | 7.14 s | 4.49 s | 123 s; long prompts 317 s | 765 | 2,721, of 13,500 |

![The gap and the tokens a second through the run of seed 2104](collective-e50028a.png)

The busiest dispatcher used 0.75 to 0.85 of its core, while the uplinks were 23 to 41% full. So drafts, which add rows, did harm here.
In `everything`, the new version served after 123 s, and the killed leader's chats paused for up to 16.5 s, past that file's limit of 15 s.
These VMs share their hosts, and their speed varies by a third or more. On the same ones, version 0.1 gave a gap of 3.04 s, a median of
1.81 s and 2,510 tokens/s, in one minute of `collective` without the outage. On quiet ones [it gave 1.5 s](figures-of-0.1.md).

## A fifth, on one machine

`shoal bench scenarios/NAME.toml --seed N`, for N = 3201 to 3203, on a 32-core AMD EPYC VM that ran nothing else, alternately with version 0.1:

| scenario | version | gap, s | median gap, s | first token, s | tokens/s |
| --- | --- | --- | --- | --- | --- |
| `fifth`: GPUs hold whole layers | `e50028a` | 0.45, 0.47, 0.43 | 0.32, 0.39, 0.33 | 3.6, 3.3, 3.7 | 2,760, 2,405, 2,729 |
| | 0.1 | 0.82, 0.47, 0.28 | 0.26, 0.24, 0.24 | 2.2, 2.1, 2.0 | 3,230, 3,391, 3,672 |
| `small-gpus-fifth`: they lend 7 GB | `e50028a` | 0.49, 0.58, 0.47 | 0.40, 0.44, 0.40 | 4.6, 4.5, 4.7 | 2,288, 2,038, 2,253 |
| | 0.1 | 3.06, 3.83, 3.20 | 1.04, 1.30, 1.41 | 106, 106, 104 | 287, 248, 268 |

**Where GPUs hold whole layers and CPU is short, version 0.1 is faster.** This one made 20% fewer tokens here, and 29% fewer in one pair on a slower VM. Its two worse
gaps come from runs in which the host held back CPU. Without the buffer, this version's gaps were 1.0 to 1.2 s.

## Other fleets

`shoal family SEED --load X > f.toml; shoal bench f.toml`, for seeds 7201 to 7220, on which nothing was tuned. One run each, on 8-core VMs:

| load | figure | median seed | worst two |
| --- | --- | --- | --- |
| 1.5 x the bound | Work over the bound | 0.87 | 0.41, 0.70 |
| | Pieces a second, ten gaps and 10 s after the fault, over those before it | 0.98 | 0.65, 0.74 |
| 0.5 x | The gap over the median gap | 1.8 | 3.4, 2.8 |
| | Requests refused | None | None |

## Long prompts

| job | command | measured |
| --- | --- | --- |
| Granite with a prompt of 30,000 tokens | `python -m benchmarks.engine.long_prompts needle MODEL` | Answered in 136 s; a short chat beside it took at most 2.3 times as long as alone |
| 64 toy prompts of 8,000 tokens at once | `python -m benchmarks.engine.long_prompts flood` | Running chats paused at most 0.06 s |
| A prompt of 4,000 tokens on an idle fifth | `shoal bench scenarios/speed/long-prompt.toml --seed 3101` | 2.7 s to the first token |
