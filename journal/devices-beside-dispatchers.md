# Emulated devices beside their dispatchers

## The problem

At [full size](full-scale-0.3.0.md), 10 to 11 of a layer's 33 to 35 ms were the VMs' tunnels. Part of that lay on the way to the devices, whose round trips are already emulated.
The tunnels were full, and most of their packets were devices'. So those packets probably slowed the engines' way too.

## The options

Only the last was built, so the others have reasons and no measurements.

| Option | Why not |
| --- | --- |
| Take the socket's least round trip, as the kernel knows it, off the emulated one | The delay is a queue, which a minimum does not see |
| Take off its smoothed round trip | It holds the dispatcher's delayed acknowledgements, so it would hide the product's own waiting |
| Take off what a probe measures | A mean makes half of the calls quicker than their links, and a minimum takes off little. The tunnels stay full |
| A relay beside each dispatcher holds results until they are due | Exact, but all bytes still cross. With about 2,000 links of 150 calls a second, nothing would share a packet |
| Give each machine's devices cached slices of its own layers | The bench would do the market's placing |
| **Move each device to its primary's machine** | Chosen. It subtracts nothing, so it can hide nothing |

A device moves at its first grant, before its worker hears of it. A later move would carry slices, leases and credit, and could drop a call, which puts a newcomer's network on probation.
Its first connection stays for 2 s, as a worker's does when it dials its assigned dispatchers.

An assignment lists its dispatchers in sorted order, so the primary comes from `/v1/status`. Each machine deals its arrivals to its processes by group, since a layer has only 33 GPUs and they do most of the work.

## What it costs

- Devices and their coordinator share cores.
- A power cut would take a machine's devices and their records, so the victim must have none. Its layers then pay for the tunnel, as do all layers after a failover.

## On one machine

Three coordinators, each with a fleet part in its own network namespace, shared three cores of a crowded VM. The kernel had no `netem`, so the cables had no delay, and these runs show where the packets go and not what that gains.
The scenario was three layers of `fifth.toml`, with 646 devices and 20 chats for 30 s, once each way.

| | `beside_share` | Packets between the namespaces, warm-up and store included | A layer, ms |
| --- | --- | --- | --- |
| Without `fleets` | | 373,000 | 14.8 |
| With | 0.9999 | 261,000 | 15.9 |

With TLS, folded experts and 0.3.1's coordinators, `beside_share` was 0.9998. With two cells to a layer it was 0.92, probably because two cells of one layer had the same two dispatchers, so that an assignment did not say which was meant.
`placement.repair` gives no such pair in seven layouts of 30 to 240 coordinators.

## Real bytes in parts

- Each part derives the authority's key from the run's secret, so no file is copied.
- At 60 layers the model takes 30 core-seconds and 0.62 GB, and a coordinator's check keys 27 s and 1.4 GB. A coordinator's part makes both before it starts, since its origin can't make keys of folded slices.
- An oracle takes 160 µs for a prompt's row and 500 for a reply's, and about 1 GB. It reads each chat's system prompt anew, so drafts begin late in a crowd.
- The sizing in `scenarios/README.md` takes 750 µs a row for dispatch, 950 for the emulator, 450 for the engine and 250 for the oracle.
- Every clients part used to probe every front twice a second, and one part read one coordinator's metrics a second. Neither would do for hundreds of machines.

## At full size

In one run on 60 VMs of 8 cores, with real chats and drafts at toy width, 39,323 moves were made and all 40,000 devices were in the records. Each of the 180 processes ended with about 222.

**`beside_share` was only 0.74.** I had expected nearly 1. On the 24 machines that I looked at, all but about 1% of the rest went to the cell's standby. The map had not changed: 97 of 120 dispatchers said at times that they were starved, so engines turned to their standbys.
The VMs were 37% idle, yet a dispatcher waited for a core for 0.17 of the time on average. Its neighbours were eight carriers, the tunnel, and three processes of devices that took 1.1 cores, and the worst VM had 47% of its time stolen.
How much of that starvation the devices caused was not measured.

Of a layer's 52.8 ms, the way to the devices still took 6.5, and that to the dispatchers 5.5. No run of the same size without `fleets` says what the move gained.
