# Where the time goes at full size

## The questions

The main job is 40,000 devices, 60 layers and 5,000 real chats with drafts. One machine of 32 cores holds four of its layers, so only more machines can answer these.

1. Where does its time go, beside the least that the fleet could need?
2. Is 0.4 quicker there than 0.3.1? Fleets, carriers and porters have never met a network or more than eight coordinators.
3. What does a coordinator's power cut at the peak cost?
4. What gives way first under more load?

## Method

The scenario is `real-chat-drafted-short.toml`: a ramp of 60 s, 120 timed seconds, and a carrier's outage from 65 to 95 s. It ran [in parts](../scenarios/README.md#on-several-machines) on shared VMs of 8 cores, whose network is tunnelled.
Devices and drafts are emulated, and rows have a toy's width, with links charged for real ones. Every streamed token and all credit were audited.

`benchmarks.cluster.sample_machine` read each machine's `/proc` every 2 s and its `/metrics` every 6. `benchmarks.cluster.time_table` makes the tables from that, the fronts' logs and the clients' records.

**The limit** is counted in three ways, from the least to the most realistic.

| Limit | How it is counted | Gap, s | Work a second |
| --- | --- | --- | --- |
| Round trips | Short chats only, free coordinators that know every queue, and two or three drafts that are each right 0.7 of the time (simulated) | 0.53 on average | |
| Uplinks | The first table's work, over the share of all uplinks that it filled (derived) | | 23,800 |
| Today's rules | These chats, with the real engine and dispatcher [in virtual time](needed-pace.md#drafts) (simulated) | 0.69, and 0.78 at p99 | 17,540 |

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
