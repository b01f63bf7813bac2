# Fleets: several models and regions on one store

A cluster served one model from one site, under one leader. A second publish replaced the first model. In simulations, coordinators on three continents lost 80% of their tokens,
and at 250,000 devices a new leader needed 42 s before its first grant. One mechanism answers all three: a fleet is a set of coordinators with its own leader, map and market, and all fleets share one store.

## Options

| Design | For | Against |
| --- | --- | --- |
| A table of models in every process | One set of coordinators for all models | Every `serving` in the engine, the dispatcher, the market and the origin becomes a table. It does nothing for regions or for the leader's load |
| A cluster for each region or model, behind a proxy | No code | A retry elsewhere gets a second answer, and credit, keys and bans are apart |
| **Fleets on one store** | Every process still sees one `serving`. The promises rest on the store, as before | A second model needs its own coordinators. Far fleets pay a far trip for each call to the store |

Simulated with the real dispatcher, 40,000 devices on three continents 90 to 200 ms apart, and 5,000 chats: one site made 4,480 tokens a second, today's coordinators at three sites 870, and three fleets 5,070 to 5,180.

## Decisions

**The first fleet has no prefix.** A fleet's own records stand under `fleet/NAME/`, through a view of the store, so the election, the leader and publishing did not change. `main` uses the old keys, so there is no migration.
Putting the name at the end of each key was the first idea. It would have let one scan find all leaders, but the members' records are scanned by prefix, and every leader would have read all fleets' heartbeats.

**Leaders tell each other through cards.** Each writes one small record, and copies all cards into its own state. Stewards already read and save that, so they make no new call, and a coordinator that starts without the store knows the other fleets.
A card is written before the state that it describes. So a scan of the cards misses no version that an id may be bound to, and no name that is served. A front scans them before it says that a version is gone, and before it takes a name for no model's.
A cache there would have left a second in which a request for a new model got the default one. Figures that change often stay out of the state, which every steward writes to its disk.

**Chores belong to the first fleet whose card moves.** The sweep adds its own elapsed time to the clock of stored answers, so three sweepers would have aged them three times as fast. A second election would have cost two more writes a second.

**Each fleet has its own password for links,** and a closed one another. Only stewards and origins talk across fleets. So "this chat stays in a closed fleet" needs no agreement: a front looks at its own setting, and can't reach an engine or a dispatcher that differs.
The alternative was a flag in the state, which a stale map or a coordinator restarted with other settings could contradict.

**A request is forwarded as HTTP, whole.** Dialling the far fleet's engines would need its tokenizer and grammars at every front. The own fleet is just one of the ways, and each is tried until one does not refuse. That is safe because a refusal has written nothing.
The exception is a request without an id whose connection broke: the next fleet would give it a new id, and charge again. The forwarding front passes on only whole events, so it can always append an error.

**Limits stay where the client called.** That front holds the chat and counts the request. The far front reports tokens back. Limits for the whole cluster would have cut every existing account's allowance by the number of coordinators.

**Jobs don't travel.** A fleet's fronts share jobs by gossip through their engines, and take a silent front's over. Unchanged, each fleet would have taken all the others' jobs. So a job names its fleet, and calls about it are forwarded.

**A claim is judged wherever it arrives.** Tickets were already good in the whole cluster, and the ledger keeps sets, so nothing is paid twice. Only the check keys were missing, and the origin now fetches those from the other fleets when a claim needs them.
Sending the claim to the fleet that gave the ticket would have needed new workers and a new browser page. Copying all keys to all fleets would take 14 GB for each large model.

**The cluster picks a device's model, and the device picks the site.** The hash with the shares is then written once, and the two workers only time some URLs.

**Closed is said in the model's name.** A header would not survive in a job or a batch's line, and many apps can't set one.

## What went wrong

- The restore first rewrote every key under `fleet/` on a second pass, as it does for leaderships. That put the backup's version back over a later one that the coordinator knew of. A test of the restore found it.
- Devices left a fleet as soon as it did not answer. In the first run with real delays, a site that was killed for 30 s came back without its worker, and its chats stood for a minute. Devices now wait five minutes, and an engine that lacks a layer no longer counts as ready.

## Against the targets

[The manual](../docs/fleets.md#figures) has the methods. The kernel had no `netem`, so a process delays the packets between namespaces.

| Target | Result | Why |
| --- | --- | --- |
| Three regions make 1.1 times one site's tokens | Not measured on the product | It needs thousands of devices at each site. The simulation above gave 1.13 to 1.15 |
| First tokens lose under 0.5 s | **Missed** for short prompts: 0.30, 0.61 and 0.99 s | A binding is two writes in a row, the record and the watermark, and each waits for a far majority. With prompts of 7,000 tokens, the farthest site's requests waited for no prefill after their binding, so it does overlap. Sending both in one command should save 0.3 s |
| No leader changes with those delays | None in 180 s, nor in three shorter runs | An hour was not run |
| The others accept requests within 10 s of losing the primary's region | 7.9 and 7.8 s after a cut, and 5.6 and 9.4 s after a kill | Two runs, at a light load and not at the peak |
| Overloading one model moves the other's p99 gap by under 10% | **Missed:** 69%, or 23 ms | Not traced. The calm model's only front process also forwards the whole crowd, which is the likely cause. The toy's gap is a hundredth of the real model's |
| The primary stays under 0.7 of a core at 250,000 devices | **Missed:** 1.03 with one fleet, and 1.15 with six (`benchmarks.growth.store`, once each) | Each further leader adds its rounds. Heartbeats now remember their edition, but the earlier 0.90 was on a quicker machine, so that gain is unknown |
| A new leader grants within 10 s at 250,000 devices | Not run again | Each of six leaders has 42,000 devices, and 40,000 took 5 s in the simulator |

## Publishing to many coordinators

Each origin asked every peer for each slice's keys, all in one order, and asked peers for the slice itself at random. Most answers were 404.
`benchmarks.cluster.spreading` runs 40 real origins in one process, with 128 slices, and counts requests for each slice, up to the first review of the keys:

| Design | Made, on average | Made, at most | Answered by the busiest |
| --- | --- | --- | --- |
| Before | 11.8 | 40.0 | 83.2 |
| Ask the slice's first coordinator, and then whoever last had a file. Ask only two for keys | 3.7 | 3.7 | 43.9 |
| **The same, with a slice's first two coordinators** | 3.7 | 3.8 | 9.8 |

A slice's first coordinators fetch it before their other files, so all others find it there. With only one, the second copy of the keys always came from the publisher's coordinator.
With 32 slices the most is 4.9, since finding the publisher's coordinator costs about 40 requests once. Peers that list what they have were not needed: such lists go stale, and polling 39 of them costs more than it saves.

## An independent test

All of this was model-run, by one that had not written the code: first by reading it, then on real programs on one machine, with toys.

Three coordinators of 0.3.1 with MongoDB and two of its workers were upgraded. One was then moved to a fleet with another model, and a twin region and a closed fleet were added. `shoal up` ran two models.

| Tried | Result |
| --- | --- |
| Ids from before the upgrade, and the old workers | The same answers. The workers went on, and the closed fleet refused one |
| OpenAI's and Anthropic's SDKs through one address: chats, streams, responses, counts, batches | The named model each time |
| 30 ids, each at five fronts at once, for three names | One answer each. 150 requests and 1,139 tokens were charged, as the replies showed |
| Limits on chats and on requests, over two models; 300 forwarded streams; bodies near 1 MiB; bad names and settings | Held, or refused clearly |
| A ban, a new secret, a restore from before a publish, a repair of 26 records of fleets | The ban and the later version stayed. The secret ended the invitation. All fleets came back |
| Closed jobs and batch lines while the closed fleet was away, and then opened | They waited, and then got 404 |

| Found | Why |
| --- | --- |
| A waiting job failed if its id came again for another model, or for none | Its reserved id had no model |
| A retry for `HASH:closed` got another version's answer | The hash was read in two places, and one did not know the ending |
| Forgetting a fleet stranded its jobs | Only the card said what a job needed |
| A restore took `--closed-only` from an account | The log of endings had the rotation, and not the flag |
| A private cluster's key opened its closed fleet, and an invitation could chat | They were one key |
| A forwarded deadline of 1 s ended after 0.5 s | Each front took its margin |
| A lost `/v1/responses` stream ended with an error of the wrong shape | The forwarding front passes bytes, and has no format |

The last two were found only by [the black-box check](../checks/README.md), which has `--fleets` since. Two runs of it passed once the first six were mended, with leases of 5 s, on seven busy cores and without `--jobs`:

| Run | Faults | Completed replies | Claims paid at another fleet |
| --- | --- | --- | --- |
| `regions`, seed 10, 150 s | 9, with three lost disks | 670 | 1,248 |
| `models`, seed 8, 160 s | 11, with three lost disks | 944, of which 473 were forwarded | 441 |

A fleet of one coordinator loses its model's files with its disk, even if another fleet has them, so the check publishes them again.
Not tried: closed fleets under faults, browser tabs, real delays between regions, and `harms` or `surges` with fleets.
