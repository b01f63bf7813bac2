# Platoons: fewer packets without a barrier

## The problem

The first run of the main job without convoys, on 26 VMs, had a median gap of 2.09 s and 2,220 tokens/s. Version 0.1 had made
1.35 s and 3,420. Dispatchers were 60% busy and engines 40%, but each VM's network tunnel used 80% of two cores. With 32 engines
and 60 layers, a link carries about 100 reply rows a second, so every row was a packet of its own, each way.

## The options

1. **Convoys again.** They cost 3.7 ms a layer, and a lie or a missing holder in one row holds up the others.
2. **One link for each pair of coordinators.** Rows would share packets, but pass through a relay twice. Not built.
3. **Hold an answer for the same engine's other open replies, for a bounded time.** Chats that leave together come back together,
   and one that is late is left behind. In a model of one engine with 156 chats on 60 layers, where 3% of calls are hedged:

| Longest hold | none | 2 ms | 3 ms | 4 ms | 6 ms | 8 ms |
| --- | --- | --- | --- | --- | --- | --- |
| A layer | 14.5 ms | 16.3 ms | 17.0 ms | 17.5 ms | 18.6 ms | 20.0 ms |
| Rows a packet | 1.0 | 1.5 | 1.9 | 2.5 | 4.3 | 7.5 |

Starting tokens together, as convoys did, added under 10% to those. We chose option 3, with a hold of three times what a frame is
measured to queue, so that it is off wherever nothing queues.

## What it gave, and the wrong guess

One dispatcher of the main job, while all 64 changed their setting every 14 s. One phase each, so 3% is noise:

| Hold | none | 3 ms | 5 ms | 7 ms | as chosen |
| --- | --- | --- | --- | --- | --- |
| Packets a second to engines | 2,479 | 937 | 782 | 694 | 800 |
| Its share of a core | 0.52 | 0.51 | 0.44 | 0.42 | 0.50 |
| Reply rows a second | 2,242 | 2,219 | 2,231 | 2,187 | 2,229 |

**Packets were not the main cause.** A third as many changed the throughput by nothing: the hold costs what the shorter queues save.
We should have run the old code on the same machines first. It gave 1.81 s and 2,510 tokens/s there, against its 1.35 s on
quiet ones, so most of the loss was the machines. The same machines later gave the final rules 2.01 s and 2,331. Platoons stay because they cost no throughput, and leave CPU and network for faults and prompts.

A layer's 32 ms on those machines, at a middling dispatcher:

| Round trip to the chosen GPU, with the VMs' network | Its queue, computing and uplink, at 2.3 rows a call | Waiting to be planned | Hold, the link to the engine, and the engine |
| --- | --- | --- | --- |
| 12.8 ms | 8.6 ms | 1.1 ms | about 9 ms |

Calls of one row each made a job 2.5 ms quicker, and their extra packets took that back.

## Taken out, and put back

The rebuilt dispatcher came without platoons, thrift or the ration: they were thought to hide a cost of CPU. On one machine it matched the first release.
On 24 VMs it made 2,100 tokens/s, where the first release made 2,670, though no dispatcher used over 0.7 of a core. A plain UDP round trip between the VMs took 2 ms
when idle, 5 ms under the first release, and 10 to 28 ms under ours. **This time packets were the cause**, as cheaper dispatchers let more of them out.

All 64 dispatchers changed their rules every 11 or 12 s within one run. The hosts' speed drifts, so variants took turns, and each figure is one phase.

| | A layer, ms | Calls for sums a reply | UDP round trip from the fleet's VMs, ms |
| --- | --- | --- | --- |
| No platoons, no sharing | 47.0, 49.5, 42.2 | 1.2 to 1.4 | 27 to 29 |
| CUBIC in place of BBR | 46.1 | 1.2 | 28 |
| A hold of 4 ms | 41.8, 41.8 | 1.2 | 14 to 18 |
| Sharing calls alone, with ticks of 4 ms to gather rows | 32.6, 33.0 | 0.5 | 4.6 |
| A hold of 7 ms, and some sharing | 35.1, 32.2 | 1.0 | 6.2 |
| **A hold of 7 ms, and sharing whatever fits 1.6 times the earliest finish** | 28.5, 29.0 | 0.56 | 3.9 |
| The same with 12 ms | 29.2, 28.9 | 0.55 | 3.6 |
| The same with 7 ms, and no rest between ticks | 28.2, 29.0 | 0.55 | 4.2 |
| The same, within twice the earliest finish | 30.1, 30.0 | 0.49 | 3.9 |

The earlier trial had missed this since it held answers without making their rows share calls, so the devices' packets stayed. On loopback the same
settings cost 4 ms of a 16 ms layer. So they follow one measure, how long engines' frames queue, and are off where nothing does. We first blamed BBR's
pacing, and then pure acknowledgements; the first changed nothing, and the second came from counting the tunnel's own TCP.

**Thrift stays out.** We also let a dispatcher's own lag count as crowding, and grew batches with it. On four layers of `real-chat-fifth.toml` and of
`small-gpus-fifth.toml`, as the medians of 20 VMs that each ran both, it gave p99 gaps of 0.107 s against 0.099 and 0.119 against 0.120, and work of 5,391 against 6,281
and 4,000 against 3,978. The ration was not tried again, since the engines' window now does its job. Longer batches [did gain when tried alone](strained-batches.md).
