# The figures of version 0.1

All were measured at commit `2974171`, with convoys and the first dispatch policy. "Today" means that code.

These figures use **toy experts and toy-width attention**. Devices are emulated: each runs the real worker's
logic on its own socket, and its link and computing are charged at full size (7168 x 2048). So they show the
scheduling, the market and the coordinators' cost for each frame. [Sizing](../docs/sizing.md) has the costs at real width.
Every run compares every streamed token with the reference, and audits the ledger against the devices.

*The gap* is the p99 time between a chat's tokens in the run's worst 30 s. A *piece* is one expert for one token.
Tokens leave through a [buffer](split-proofs.md), which evens out the gaps and delays the first token by up
to 1 s. It shortens no computation, so read the gap together with the median and the tokens a second. *First token* is for
prompts of up to 64 new tokens.

## The main job

`collective.toml` has 40,000 devices, 5,000 chats and 60 layers, and loses a carrier at peak. It ran
[in parts](../scenarios/README.md#on-several-machines) on 26 VMs of 8 cores: 16 coordinators, in place of eight of 16
cores, and 10 for the fleet and the clients. They lost no CPU to their hosts, and no run has tried this code on VMs that do.
[Earlier code](baseline.md#figures-before-convoys) gave 2.07, 2.86 and 5.65 s on VMs that lost up to 30%, so quiet hosts explain
an unknown part of the gain.

```sh
shoal bench scenarios/collective.toml --coordinators 16 --seed 171 --part coordinator:0 \
    --hosts hosts.toml --start-at TIME --out records      # and so on, for each part
```

| seed | at peak | gap | median gap | first token, p99 | tokens/s | pieces a coordinator CPU-second | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 171 | A carrier is lost | 1.47 s | 1.35 s | 6.0 s | 3,419 | 66,300 | 0 |
| 172 | The same | 1.50 s | 1.35 s | 6.3 s | 3,424 | 67,600 | 0 |
| 173 | The leader is killed (`speed/coordinator-killed.toml`) | 2.07 s | 1.37 s | 8.1 s | 3,334 | 65,200 | 0 |

![The gap and the tokens a second through the run of seed 172](collective-0.1.png)

Longer prompts took 9 to 13 s at p99, and under 1.4% of the pieces were hedges. With seed 171 the market had not settled when the ramp began.
Memory rose from 23 to 37 GB; [the soak](#small-and-large-jobs) shows where it ends at a fifth of the scale.

**The target of 2.5 s is met, and the goal of 1.25 s is missed.** A layer takes 22.5 ms, and the goal needs about 19. The real
dispatcher takes 17 ms in virtual time (`benchmarks/one_layer.py`), of which 3 are the price of
[convoys](convoys.md). The rest is the engine, the processes' queues, and two round trips through the VMs' network:
engine to dispatcher, and dispatcher to device. The busiest dispatcher uses half its core.

When the leader was killed, other chats' p99 gap was 1.81 s, or 1.2 x the usual (target 1.5 x). Its own chats paused at most
7.0 s (target 15 s).

Two measurements predate convoys, and have not been repeated at this scale:

- With the fleet and the chats in proportion (`speed/scale-N.toml`, two VMs for each coordinator of the file), 1, 2, 4 and 8
  coordinators gave 307, 668, 1,405 and 2,790 tokens/s. That is at least linear; the last figure is the best of three runs.
- With `--dispatch random` and `hedged-random`, on VMs that lost much CPU to their hosts, the cluster collapsed to gaps of about
  300 s and under 10 tokens/s. Those runs give no useful ratio.

## A fifth, on one machine

`shoal bench scenarios/fifth.toml --seed N` on a 32-core AMD EPYC VM, which also runs the 8,000 devices and the
1,000 chats. On 16 cores or more the bench gives each dispatcher and engine a core (`pinned_cores`), which saves 15% of their CPU.

| seed | gap | median gap | first token, p99 | tokens/s | pieces a coordinator CPU-second |
| --- | --- | --- | --- | --- | --- |
| 111 | **0.304 s** | 0.240 s | 1.97 s | 3,713 | 43,300 |
| 112 | 0.234 s | 0.219 s | 1.87 s | 4,048 | 71,000 |
| 113 | 0.248 s | 0.220 s | 1.87 s | 4,033 | 69,600 |
| target | 0.55 s, then 0.28 s | | | 1,900 | 40,000 |

**The goal of 0.28 s is met in four runs of six,** counting the three below. The worst window is usually the last, in which a
carrier's phones return. The same work costs up to 64% more CPU from one run to the next, probably because the VM shares its host.

### Against the first version

`shoal bench scenarios/fifth.toml --coordinators 1 --seed N` on commit `941d3bf` (the [baseline](baseline.md)) and on
today's code, alternately, on another 32-core VM that ran nothing else. No run broke a promise. Today's code met every limit.

| seed | gap, then and now | median gap | tokens/s | pieces a coordinator CPU-second |
| --- | --- | --- | --- | --- |
| 151 | 2.87 s, **0.292 s** | 0.61 s, 0.233 s | 1,287, 3,813 | 20,000, 41,700 |
| 152 | 3.01 s, 0.274 s | 0.56 s, 0.235 s | 1,322, 3,798 | 19,500, 43,700 |
| 153 | 2.31 s, 0.273 s | 0.57 s, 0.234 s | 1,385, 3,831 | 19,900, 42,500 |
| ratio of medians | 10 x | 2.4 x | 2.9 x | 2.1 x |

## Other dispatch, and harder conditions

`fifth.toml` and its variants in `scenarios/speed/`, on the first of those machines, one run each. The variants have seed 114, and the
other dispatch seed 111. *The usual* is 0.248 s, the median of the three runs above. None broke a promise.
The usual runs differ by 30% among themselves, and in most runs on this machine the market had not settled when the ramp began.

| run | gap | against the usual | target | tokens/s |
| --- | --- | --- | --- | --- |
| `slow-calls`: 5% of calls are slow | 0.274 s | 1.10 x | 1.5 x | 3,642 |
| `fast-turn-slow` | 0.326 s, then 0.256 s | 1.31 x | 1.5 x | 3,455 |
| `adjacent-hot` | 0.252 s | 1.01 x | 1.5 x | 4,070 |
| `long-prompts` | 0.285 s | 1.15 x | 1.5 x | 3,978 |
| `far-devices` | 0.230 s | 0.93 x | 1 x | 4,086 |
| `--dispatch whole-proof`: no split proofs | 0.417 s | 1.7 x | | 2,541 |
| `--set modules.engine=shoal.lab.baselines.eager_engine`: no buffer | 0.500 s | 2.0 x | | 3,993 |
| `--dispatch hedged-random` | 1.71 s | 6.9 x | at least 2.5 x | 748 |
| `--dispatch random` | 14.2 s | 57 x | at least 8 x | 234 |

**Far devices did only 0.2% of the work.** Short prompts go to the nearest free holder, and this load has few long ones.

**Liars.** `speed/liars.toml` adds 120 lying GPUs, and kills the leader. With seeds 62, 162 and 163, on three coordinator VMs and
three for the fleet, 419 lies were refused and none was used. The killed front's chats paused at most 2.7 to 2.9 s. Other chats' p99 gap was
0.53 to 0.57 s, **over twice the usual**: here a third of the coordinators' cores are lost, and in the main job a sixteenth.

**Overload.** `speed/overload.toml` adds 3,000 chats for a minute. 4,387 tokens/s went on, more than in any other run, with a gap of 0.47 s.
The excess got 429, within 0.40 s at p99, and the gap was 0.25 s again in the last 30 s. Counting their retries, chats waited
18 s for a first token at the median, and 105 s at p99.

## Small and large jobs

| job | command | measured |
| --- | --- | --- |
| A lone chat | `shoal bench scenarios/speed/lone-chat.toml --seed N` | Median gaps of 0.115, 0.106 and 0.105 s with seeds 2, 114 and 115: 1.13, 1.13 and 1.17 x the floor (target 1.2 x) |
| A prompt of 4,000 tokens | `shoal bench scenarios/speed/long-prompt.toml --seed 114` | At most 7.1 s to the first token |
| Start-up | `shoal up` | Ready in 3.9 s |
| 3,000 devices redial at once, over TLS | `python -m benchmarks.dispatch.redial` | No lease lost; the longest gap was 0.18 to 0.31 s |
| A soak of 30 minutes | `shoal bench scenarios/speed/soak.toml --seed 117` | Exit 0, with 7.5 million tokens. The gap was 0.325 s, and under 0.28 s in 59 windows of 60. The coordinators grew to 13.3 GB in ten minutes as the prefix caches filled, **and by 5% more** in the next twenty, for a cause that is not known |

A lone chat's floor is the round trips of the seed's 12 nearest GPUs, with their mean jitter of 10%, plus 2.9 ms a layer to send the
row, compute it and return its sum. Without the jitter, the ratios are 1.20, 1.19 and 1.24.

The [store](../docs/store.md), the [front](../docs/api.md), the [market](../docs/market.md) and [real models](../docs/models.md) have their own figures.

## Beside hivemind

One-row calls cost Shoal's coordinator under a fifth of the CPU that they cost hivemind's client. **The target of 15 x is
missed.** From 256 rows a call, hivemind does better.

```sh
python3 -m venv /tmp/hivemind && /tmp/hivemind/bin/pip install torch==2.13.0 hivemind==1.1.12 psutil
taskset -c 20-23 unshare -rn sh -c \
    'ip link set lo up && python -m benchmarks.hivemind_peer /tmp/hivemind/bin/python'
```

Rows for each CPU-second of the calling side, in three alternating runs, on four cores of a 32-core AMD EPYC VM:

| rows a request | in flight | Shoal | hivemind 1.1.12 | ratio of medians |
| --- | --- | --- | --- | --- |
| 1 | 256 | 37,121; 37,527; 37,979 | 7,292; 6,931; 6,269 | **5.4 x** |
| 32 | 64 | 159,940; 155,660; 171,488 | 94,641; 96,411; 90,106 | 1.7 x |
| 256 | 24 | 175,525; 179,661; 185,988 | 211,305; 232,010; 212,962 | 0.8 x |
| 1,024 | 24 | 164,721; 159,035; 158,605 | 298,044; 312,323; 279,392 | 0.5 x |

- **Both sides** use TLS on loopback, and send a request to one expert of width 128 x 512. The calling side has one core,
  and three workers or servers, with four experts each, have one core each.
- **Shoal's side** is every process of a real coordinator, and a process that asks in the engine's place and compares every
  answer with the right one. The dispatcher, which is 90% of it, fences, checks and credits each result.
- **hivemind's side** is its client, with its DHT process and p2pd, through `expert_forward`, its cheapest path. It
  neither checks nor credits.
- **Rows a second.** Shoal filled its core, so its rows a second equal its figures above. hivemind's client left its core
  partly idle, and made 2,690 to 3,324 one-row calls a second. By the clock, Shoal made 12 times as many.
- **What limits Shoal.** A one-row call takes 27 µs. In the dispatcher's profile, 59% is the interpreter, spread over
  planning, hedging, fencing and credit; 19% is the kernel, 5% TLS and 5% the check. 15 x would need 10 µs.
- **Large batches.** Shoal routes and checks each row, at about 6 µs, while hivemind passes one tensor along. A Shoal
  call carries at most 256 pieces, so a request of 1,024 rows is at least four calls. The dispatcher also joins
  waiting requests, up to that limit, so only in the first line is a request exactly one call.
