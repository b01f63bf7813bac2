# Should a coordinator own a range of layers?

**Decision: no. An engine keeps whole chats.** All figures here are a prototype's. It is not in the repository, had no failover, and was never run through the tests.

## The problem

An engine runs every layer's attention for its own chats, and each layer's dispatcher is usually on another coordinator. So a token crosses between coordinators twice at each of 60 layers.
On 24 VMs those hops took 5 to 7.5 ms of a layer's 36 to 39.

The alternative is a ring. Each coordinator owns some adjacent layers, with their KV cache for all chats, and a forward pass goes round the ring once. We built it in two forms:

- **Fused:** the layer's dispatcher also runs its attention.
- **Separate:** one engine on each coordinator runs the attention for that coordinator's layers.

## What it gained

The collective's load ran for a minute on 16 VMs of coordinators and 8 of emulated devices. Each figure is one run, and no token was wrong. One pair is left out, in which a host withheld over a third of a coordinator's CPU.

| Design | p99 gap, s | Median gap, s | Tokens a second | A layer, ms | Of it, hops between coordinators |
| --- | --- | --- | --- | --- | --- |
| Whole chats | 3.29, 3.52, 2.62 | 2.11, 2.33, 2.17 | 2,247, 2,045, 2,218 | 35.8, 38.9, 36.4 | 5.3, 7.5, 5.8 |
| Ring, fused | 1.89, 2.05, 2.35 | 1.74, 1.77, 1.86 | 2,754, 2,707, 2,526 | 28.8, 29.5, 30.9 | 0.6, 0.8, 0.6 |
| Ring, separate | 2.01 | 1.85 | 2,615 | 30.5 | 2.9 |

The ring's runs also made rows share their calls to devices, which needs no ring. Switching that on and off within a run moved a layer from about 33 ms to 30.5.
So the ring by itself gave about 4 ms of the 7 (derived).

It gained nothing on other loads:

| Load | Whole chats | Fused | Separate |
| --- | --- | --- | --- |
| Speculative decoding, 19 layers on 8 VMs: tokens a second | 3,131 | 3,126 | 3,133 |
| Four layers on one machine: a layer, ms, in four runs | 15.0 to 18.8 | 15.4 to 17.7 | 15.4 to 17.9 |
| The same with real prompts: tokens of work a second | 9,442 and 11,514 | 7,360 to 8,689 | 8,900 |

The VMs' tunnels make a packet far dearer than a real network does, so the one gain was partly the test bed's.

## What failed

- The signal that the network is crowded went blind, since most hops had become local. Calls to devices doubled.
- A rolled-back pass that went on round the ring lost credit: 25,137 and 56,289 pieces in two runs. Dropping its jobs mended that.
- Checking proofs at the standby saved the primary 1 ms for a quarter more CPU, and a layer was no quicker. [A later form](../several-cores-a-layer.md) did pay.
- With real prompts, a fused dispatcher's core was 96% busy.

## Why we chose whole chats

A ring would batch a real trunk better, by about a fifth of the gap ([derived](trunk.md#whole-chats-or-ranges-of-layers)). Against that:

- Every chat would depend on every coordinator's memory. Today only a lost engine's chats repeat a pass; in a ring all would.
- A stale pass could overwrite a KV cache, and no proof covers that cache. It would need fencing of its own.
- It deleted less code than we had hoped, since the mirroring of KV only moves elsewhere.
- Shoal is meant to be no layer pipeline.
