# Serving the whole model

## The question that one machine can't answer

One machine of 32 cores has 125 GB of memory, and so holds six of DeepSeek-V3's 58 layers of experts. **Does the whole model serve exactly, through the loss of a workers' machine and then of the leader,
and what does a token cost?** Nothing smaller has a 20 GB trunk in each of three engines, 928 slices to make keys for, or 58 real round trips in a token.

The smallest cluster that answers it, from VMs of 8 cores and 32 GiB:

| | Machines | Why no fewer |
| --- | --- | --- |
| Coordinators | 3 | The store needs three to outlive one. Each holds the trunk |
| Publisher and clients | 1 | The trunk's folder does not fit on a coordinator's disk beside its library |
| Workers | 25 | Five workers of half a layer fit in one. 116 are needed, so 24 machines, and one more to lose |

The first plan had 43 machines: two whole layers on each of 31, and eight more as the slice store. Half layers pack better, and each machine can generate slices for its neighbour.
The workers' machines start only once the keys exist, and the replies are checked on our own machine after all have been given back.

## The rehearsal

`benchmarks.whole_model.rehearsal --layers 6 --experts 256 --chats 32 --tokens 16` is a tenth of the model. On our busy machine it took 27 s to make it, 96 s to publish, and 128 s to fill seven workers.
All 32 replies outlived a worker and the leader, and equalled the reference in C. It had no audit of credit yet; we rehearsed that at two layers. It found two faults, both in the checker:

- **The check in NumPy had used an hour of CPU on one reply when we stopped it.** BLAS started 32 threads for each small product, and they spun on the busy cores. It now has one thread, and the rows are shared among our own.
- The check in C used 1.5 cores, because `mmap.write` keeps the interpreter's lock while each new page is faulted in. NumPy's copy does not.

## The run

One run, of `ca072f8`, with random weights (seed 11001): 3 dense layers and 58 of 256 experts, each 7168 x 2048, in 928 slices of 705 MB. It had TLS and API keys. The settings were the defaults but for `slice_store`, `origin_gbit = 20`
and `compact_proofs`, which was not yet the default. The VMs were AMD EPYC with AVX-512, on shared hosts. Their network was tunnelled: round trips of 2 ms or more, and 0.7 to 2.4 Gbit/s for a machine.

| Step | Time | |
| --- | --- | --- |
| `shoal model seeded` | 4.2 minutes | 19 core-minutes. Two machines made the same version |
| Send the trunk to one coordinator, which checks it | 6.3 minutes | 60 MB/s. On loopback the same code takes about 300 |
| Copy it to the others, and make the keys | 13 minutes | A coordinator then uses 21.6 GB of disk. An origin peaked at 4.7 GB of memory |
| Engines load the trunk | 95 to 105 s | 20.2 GB each, on one thread |
| 125 workers fill | 3.6 minutes | Until every slice had a holder: 24 Gbit/s |

One departure from the plan: for the keys, each coordinator generated the slices itself, over loopback. Through the tunnels that would have taken up to 40 minutes. Every worker downloaded its slices from another machine.

| Chats at once | Tokens each | First token: median, longest | Gap: median, p99, longest |
| --- | --- | --- | --- |
| 1 | 10 | 10.9 s | 1.53, 1.70, 1.71 s |
| 32 | 24 | 24, 30 s | 3.3, 6.8, 7.1 s |
| 36, with both faults | 36 | 24, 75 s | 3.3, 25, 32 s |

Prompts had 4 to 16 words. Downloads of spare copies went on during the first two rows.

- **A workers' machine was destroyed** at 15% of the tokens. 37 slices had no holder. Others fetched them, and all were held again within 26 s. Chats waited 23 s at the median, and 32 s at most.
- **The leader's machine was destroyed** at 60%, with 35 chats open. Another led after 11 s. The 11 clients of its front went elsewhere under their ids. The median chat's longest gap then was 3.8 s, and the worst chat's 16.5 s.
- **Credit was exact.** Each of the 120 workers that were left had counted just what the ledger has for it, with no call refused or unsettled. The five that were lost have no less than their last printed counts.
  The ledger has 2,716,980 pieces. The replies needed about 1,346,000, each once as a sum and once as a proof, so hedges and repeated work added 1%.
- **All 69 replies equal the reference,** in text and digest, by its C kernels. That took 66 core-minutes. The lone chat's is also equal in NumPy, which took 40.
  [Here they are](whole-model-replies.jsonl), for `shoal reference --check` on a model of that seed.

**It cost 60 core-hours:** 4 machines for 37 minutes, and 25 for 11. The check took two more on our own. The plan had said 203.

## Where a token's time went

With 32 chats the cluster made 9.0 tokens a second, or 520 rows. Over 55 s of that:

| | Cores busy | For a row |
| --- | --- | --- |
| Engines | 10.0 of their 21 | 19 ms |
| Dispatchers | 3.5 | 6.7 ms |
| The store and stewards | 1.4 | |
| Workers | 32 of 200 | 62 ms, with probes and five downloads |

Nothing was full, and a row cost far more than in our rigs under load, where a dispatcher's is under 1 ms. **At this load every row travels alone.** Eleven chats are spread over an engine's 58 layers, so each row reads its layer's
233 MB for itself. A layer took 57 ms, of which the status gave 28 to the devices, whose CPUs read 352 MB for one row. We put the rest down to the trunk and the wait for it. A lone chat's layer took 26 ms.

So this run shows that the whole model works, and what it needs to start. It does not show what a server can carry, which takes hundreds of chats on each and a fleet that can feed them. `scenarios/real-width.toml` measures that.

## What it showed us to mend

- Installing a version took 13 minutes, in which the origin would have repaired no file of the one that serves. Repairs now run beside it. A store that trickles is given up.
- A wide version took a machine's other engines out of the map as soon as it was installed, which can be hours before it serves. It now does so at the switch.
- The keys came at 1.0 to 1.7 slices a second, and we saw one origin idle while two worked. Each walked the slices in a random order, and waited for whichever peer came first for them. Each now makes its own share first. We have not timed that at this size.
- The trunk now loads on all of an engine's threads.
- Until a model serves, three `mongod`s used 1.1 to 1.4 cores, in 0.2.1 as well. The stewards now hurry [only once a model is published](store-cost.md#the-stewards-rounds).

The 20 GB engine tripped no watchdog while it loaded, which had been in doubt. The leader's loss cost less than the workers' machine: mirrors had the caches, while nobody had the lost slices.
None of these mends has run at the whole size.
