# Where the time goes at full size

These tables are of 0.4.0. [Those of 0.4.1](full-size-0.4.1.md) came later.

**At full size 0.4.0 is no quicker than 0.3.1, and its first tokens come 4 to 5 s later.** Its p99 gap is 2.5 to 3.1 s, which is over three times the limit. No machine is full: replies wait in queues at devices, and for the slowest of 60 layers.

## The questions

The main job is 40,000 devices, 60 layers and 5,000 real chats with drafts. One machine of 32 cores holds four of its layers, so only more machines can answer these.

1. Where does its time go, beside the least that the fleet could need?
2. Is 0.4 quicker there than 0.3.1? Fleets, carriers and porters have never met a network or more than eight coordinators.
3. What does a coordinator's power cut at the peak cost?
4. What gives way first under more load?

## Method

The scenario is `real-chat-drafted-short.toml`: a ramp of 60 s, 120 timed seconds, and a carrier's outage from 65 to 95 s. It ran [in parts](../scenarios/README.md#on-several-machines) on shared VMs of 8 cores, whose network is tunnelled.
Devices and drafts are emulated, and rows have a toy's width, with links charged for real ones. Every streamed token was audited, and all credit but where a run says otherwise.

A layer and its devices take about 4.5 cores, so each layer got a VM, with [its devices beside it](devices-beside-dispatchers.md). Both releases had `--set engines=1 --set dispatchers=2 --set fronts=1`, for [a reason below](#links-grow-with-the-square).
Allow 250 s before the ramp, and 360 for 0.3.1.

`benchmarks.cluster.sample_machine` read each machine's `/proc` every 2 s and its `/metrics` every 6. `benchmarks.cluster.time_table` makes the tables from that, the fronts' logs and the clients' records.

**The limit** is counted in three ways, from the least to the most realistic.

| Limit | How it is counted | Gap, s | Work a second |
| --- | --- | --- | --- |
| Round trips | Short chats only, free coordinators that know every queue, and two or three drafts that are each right 0.7 of the time (simulated) | 0.53 on average | |
| Uplinks | The first table's work, over the share of all uplinks that it filled (derived) | | 23,800 |
| Today's rules | These chats, with the real engine and dispatcher [in virtual time](needed-pace.md#drafts) (simulated) | 0.69, and 0.78 at p99 | 17,540 |

None of the three knows of these VMs' tunnels, or of their hosts' other guests.

## The first table

This is `a603040a` with seed 71003, on 60 VMs. Each had a coordinator with one engine, one front and two dispatchers, one layer's devices, and a sixtieth of the clients. No promise broke in 331,949 tokens.

| | Measured | The limit | Ratio |
| --- | --- | --- | --- |
| p99 gap in the worst 30 s | 2.68 s | 0.78 | 3.4 |
| Median gap | 1.58 s | 0.53 to 0.69 | 2.3 to 3.0 |
| Work a second, of which 2,415 are replies' tokens | 12,516 | 17,540 to 23,800 | 0.53 to 0.71 |
| A reply's bundle at one layer | 52.8 ms | 10.2 idle; 19.4 with two drafts | 2.7 |

| Seconds from the start until | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| A coordinator reaches the store | 9.3 | 9.4 | 9.7 | |
| It has the model | 69 | 77 | 93 | One coordinator had it at 48 s, from the publisher. The last had half its CPU withheld by its host, and all wait for it |
| A device has all its slices | 142 | 156 | 160 | The market grants about 1,000 devices a second, largest first. Downloads take no time here, and hours in earnest |

| A request, s | Half | 90% | The slowest 1% |
| --- | --- | --- | --- |
| Arrival, tokens, id and choice of an engine, each by itself | 0.004 to 0.06 | 0.01 to 0.12 | 0.03 to 0.31 |
| Admission | 0 | 67 | 126 |
| Prefill, with the first token's hold | 12.1 | 22.1 | 42.6 |
| The store, for its id | 0.16 | 0.45 | 1.58 |
| First token, up to 64 new tokens | 11.7 | 13.5 | 14.9 |
| First token, from 1,000. Half never came, and count until the run's end | 99 | 132 | 147 |
| A gap | 1.58 | 1.99 | 2.44 |

| A machine's cores in the timed part | Own code | The drafter's oracle | Kernel, mostly sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| The median machine | 33% | 3% | 21% | 0.2% | 4% | 37% |
| The 90th percentile of each | 38% | 5% | 23% | 0.2% | 12% | 42% |

No process of Shoal used over 0.65 of a core, and the uplinks were 53% full. **So the machines mostly wait, and for devices.**
Of a layer's 52.8 ms, the devices took 31.2, the dispatcher 8.3, the way to it 5.5, the way to the devices 6.5, the engine 0.6 and the emulator's lag 0.7.

**The slowest layer** took 130 ms on average. It was whichever ran on a VM that its host starved, the worst by 47%. Such dispatchers hand their work to standbys, so 26% of the devices' bytes crossed the tunnel after all.
Of the slowest 1% of gaps, 24% were in 1% of the replies, and 16% in the first 5 s. The outage had no more than its share.

## The release's table

This is `1c1d45c7` with seed 71006, on the same VMs. Since the first table, dispatchers keep shorter queues of proofs at devices, and the pace has changed. No promise broke in 348,920 tokens.

| | Measured | The limit | Ratio |
| --- | --- | --- | --- |
| p99 gap in the worst 30 s | 2.48 s | 0.78 | 3.2 |
| Median gap | 1.45 s | 0.53 to 0.69 | 2.1 to 2.7 |
| Work a second, of which 2,511 are replies' tokens | 10,652 | 17,540 to 23,800 | 0.45 to 0.61 |
| A reply's bundle at one layer | 47.8 ms | 19.4 with two drafts | 2.5 |

| Seconds from the start until | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| A coordinator reaches the store | 9.8 | 9.8 | 10.0 | |
| It has the model | 92 | 97 | 123 | The first had it at 67 s. The last but one lost a quarter of its CPU in the timed part; we did not look at the last |
| A device has all its slices | 174 | 190 | 196 | They wait their turn at the market |

| A request, s | Half | 90% | The slowest 1% |
| --- | --- | --- | --- |
| Arrival, tokens, id and choice of an engine, each by itself | 0.005 to 0.05 | 0.01 to 0.15 | 0.03 to 0.36 |
| Admission | 1.1 | 83 | 140 |
| Prefill, with the first token's hold | 11.6 | 20.3 | 48.1 |
| The store, for its id | 0.38 | 1.0 | 1.7 |
| First token, up to 64 new tokens | 12.3 | 21.5 | 28.2 |
| First token, from 1,000. Of 661, 421 never came, and count until the run's end | 122 | 144 | 156 |
| A gap | 1.44 | 1.76 | 2.30 |

| A machine's cores in the timed part | Own code | The drafter's oracle | Kernel, mostly sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| The median machine | 32% | 3% | 21% | 0.2% | 4% | 38% |
| The 90th percentile of each | 36% | 4% | 22% | 0.3% | 16% | 43% |

| Cores, of 480 | Busy | Waiting for a core | The busiest process |
| --- | --- | --- | --- |
| 120 dispatchers | 43 | 20 | 0.67 |
| Their 480 carriers | 41 | 55 | 0.21 |
| 60 engines | 23 | 10 | 0.48 |
| Stewards, fronts and the store | 15 | 14 | 1.29, the store's primary |
| The bench: devices and oracles | 81 | 27 | 0.57 |
| The VMs' tunnels, and the kernel's threads | 73 | 31 | 0.58 |

**Why the last were last.** The slowest layer took 185 ms on average, against the median's 40. It was mostly layer 0, whose VM also had the store's primary and the leader, and whose standby was on another member of the store.
Prompts follow the layer that is furthest behind, so they got 0.6 of the first table's window, and admission took longer. A quarter of the slowest 1% of gaps were in 1% of the replies. The outage had less than its share.

## Every run

All but the first ran in this order on the same VMs.

| Code, seed | Gap, s: median; p99; p99.9 | Reply tokens/s | Work/s | Short prompts' first token, s: median; p99 | A layer, ms | Of it: devices; coordinators; network | Drafts allowed a pass | Dispatch, µs a row | CPU withheld from the worst tenth of VMs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `13e6a516`, 71001, on 20 VMs and 8 for the devices | 3.01; 7.14; 7.62 | 1,256 | 8,044 | 16.2; 32.1 | 92.5 | 36.5; 19.9; 32.4 | 3.6 | 80 | 8% or more |
| `a603040a`, 71003 | 1.58; 2.68; 3.74 | 2,415 | 12,516 | 11.7; 14.9 | 52.8 | 31.2; 8.9; 12.1 | 4.3 | 112 | 12% |
| **0.3.1,** 71003 | 1.71; 2.60; 2.85 | 2,419 | 12,643 | 7.8; 12.4 | 34.8 | 17.0; 7.1; 10.1 | 0.6 | 78 | 9% |
| Fewer drafts, 71003, with 10,200 devices not yet placed | 1.81; 2.64; 3.01 | 2,131 | 10,006 | 9.4; 14.7 | 41.3 | 24.4; 6.6; 9.8 | 0.7 | 135 | 13% |
| Fewer drafts, 71003 | 1.85; 3.30; 3.79 | 2,106 | 11,885 | 10.5; 17.1 | 46.6 | 25.6; 8.7; 11.5 | 1.1 | 118 | 14% |
| **`1c1d45c7`,** 71006 | 1.45; 2.48; 3.31 | 2,511 | 10,652 | 12.3; 28.2 | 47.8 | 27.8; 8.2; 11.2 | 4.4 | 126 | 16% |
| **0.3.1,** 71006 | 1.84; 2.67; 3.30 | 2,244 | 12,401 | 8.1; 14.6 | 36.6 | 16.7; 7.9; 11.4 | 0.5 | 79 | 15% |
| **`1c1d45c7`,** 71006, with the store on three more VMs | 1.73; 3.08; 3.91 | 2,178 | 11,315 | 13.4; 22.1 | 54.6 | 29.3; 10.1; 14.4 | 4.0 | 120 | 24% |

The two runs of the release differ by more than the releases do. So **the gap and the tokens are level, within the VMs' drift.** These differences held in all three runs without a patch or a power cut:

- **First tokens are later,** since a pass takes 3.1 to 3.6 s where 0.3.1's takes 2.1 to 2.4, and the first token is held for 3 s and not 2.
- **Work is 1 to 14% less,** a row costs dispatch half as much again, and the coordinators take 119 to 125 GB in place of 75 to 77. Rows this narrow gain nothing from carriers. With real bytes [0.4.0 makes nearly twice the tokens](figures-of-0.4.0.md#beside-031).
- **Publishing is about twice as quick:** 88 to 125 s, against 208 and 234.

Under 0.3.1, standbys took the proofs and prompts, so 92% of its devices' bytes crossed the tunnel. Its replies' calls stayed beside their dispatchers.

**We blamed drafts, and were mostly wrong.** A patch that shortened them on a full fleet left a layer at 46.6 ms and cost 13% of the tokens, so it did not land. With 0.7 drafts allowed, the devices still took 24 ms against 0.3.1's 17. That is not traced.
0.3.1's primary had only replies to plan, so its split by role is the first suspect.

**We then blamed the store's machines, and were wrong again.** With `roles = ["front"]` on those three, a request's id took 0.06 s in place of 0.38, and no layer stood out for long. But the hosts were busier, and the slowest layer still took 168 ms, on one starved VM after another.

## Hard cases

### A power cut at the peak, and then a crowd

This is `a603040a` with seed 71004, for 180 s without the outage. At 42 s, the VM with the leader and the store's primary was cut off and lost its unsynced writes. It came back 36 s later. At 120 s, 2,500 more chats came at once.
That VM ran no devices, so its layer always crossed the tunnel. **No promise broke in 530,460 tokens.**

| | |
| --- | --- |
| The p99 gap in each 30 s | 2.60, 2.45, 2.19, 2.11, 2.94 and 2.75 s |
| Others' gaps after the cut: p99; the longest | 2.27 s; 8.9 s |
| Its own 87 streams paused for at most | 13.4 s, of which clients wait 6 for a silent front |
| No request was accepted for | 3.8 s |
| A new leader led after; had heard of nearly all devices after | 8 s; 22 to 28 s |
| Short prompts' first token at p99, with the crowd | 29 s |

**Work fell from 13,000 to 6,000 a second, for about 40 s.** The lost layer's standby shared its VM with a member of the store, and fell behind. Then the layer went back to a cold dispatcher on a VM that lost 25 to 45% of its CPU.
All engines cut their prompts and drafts for that one layer.

### Real bytes, on a network that is too small

`speed/real-bytes-collective.toml` ran once, at `8118363b` with seed 71005 and `engines=2`. We had reckoned that CPU would hold it to 0.7 of its load. **It collapsed to 195 tokens a second,** with a p99 gap of 24 s and the machines 46% idle.
A few VMs at a time sent 1.1 to 1.4 Gbit/s and retransmitted up to 1,400 packets a second, while the others waited. The store's primary was one of them, so the cluster had no leader for about 50 s.
Layers that moved to standbys sent their devices' bytes through the tunnel too. So this measured the tunnel, and 0.3.1 did not run beside it. **The main job has no figure with real bytes at full size.** `real-bytes-full.toml` would need 240 such VMs, and we did not try it.

No answer was wrong, but **the audit found 28 pieces without credit.** Thirteen devices had not settled, and all were among the 300 that the outage had wiped. With real bytes the emulator kept no results, which a real worker does.
So they could claim only after a download of two minutes, which outlasted the bench. No acknowledged credit was missing. The emulator now makes those results before it wipes a device. A test holds that, but the run was not repeated.

### Links grow with the square

Every engine has a link to every dispatcher, front and engine, and both ends of a quiet link send a keep-alive every 0.4 s.
With the default processes for 8 cores, 60 idle coordinators each sent 15,000 packets a second, and an idle engine used 0.14 of a core. That filled half of a tunnel, and the model took 180 s to spread, so we gave that run up.
With half as many processes an idle cluster still sent 8,000, of about 12,500 under load. A dialler needs to be heard only once in 10 s, so nearly half of the keep-alives could go. We left that, since a real network card would hardly notice them.

That run also showed 48,282 of 40,000 devices as waiting. The count included those that had left, and no longer does.

## Our mistakes

- The first run put 40,000 devices on 8 VMs, whose tunnels and cores were full. Its fleet had not quite settled either.
- Two more runs began their ramp before the fleet was placed, although [the last page like this](full-scale-0.3.0.md#100000-devices) warns of that.
- In the settled run with fewer drafts, we moved the store members' records away while one fleet part still read the ledger. So 666 devices' credit went unchecked. All the others' was right.
- We did not try more devices, or `carriers=0`, and ran only two pairs.

## What stands in the way

| | The measurement | What to try |
| --- | --- | --- |
| **Replies queue at devices** | They take 28 to 31 ms of a layer, where the limit is 19 and an idle layer 10. Yet all uplinks are only half full, and GPUs do half of the pieces | Find why 0.3.1 takes 17. Keep prompts' and proofs' calls off the GPUs that replies need |
| **The slowest of 60 layers sets the prompts' window** | That layer takes 130 to 185 ms, three to four times the median. The load that an engine reads jumps between 0.5 and 3 within seconds, and over half of the long prompts never start a reply | Let a standby take part of a slow layer's work, and not all or none |
| **A short prompt takes about four passes** | 12 s, with a pass of 3.1 s and a hold of 3.2 | Count the hold in seconds, and send the first passes without drafts |
| **These VMs** | Tunnels add 11 to 14 ms to a layer, or 0.7 s to a pass. Dispatchers and carriers wait for a core nearly as long as they run | Machines with cores of their own, and a real network. Only those can give a figure with real bytes |

Without the network's 11 ms, the median gap would be about 1.1 s (derived), which is 1.6 to 2.1 times the limit.
