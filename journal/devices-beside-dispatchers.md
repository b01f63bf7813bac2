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
