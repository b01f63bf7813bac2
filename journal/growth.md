# The control plane at 250,000 devices

The aim is 250,000 devices and 25,000 chats, with no loop held over 50 ms, no process over 0.7 of a core, and reports under 0.3 Gbit/s.
That is 80 coordinators of eight cores: 320 dispatchers, 160 engines and 160 fronts. `benchmarks/growth/` plays each part at that size on one machine,
and `benchmarks.market.leader` plays the market. No whole cluster of this size has run. Times are CPU times, and unless they say otherwise are from single runs on a crowded machine, where they vary about twofold.

## Load reports

| `benchmarks.growth.reports`, Gbit/s in the whole cluster | before | now |
| --- | --- | --- |
| Whole loads | 25.4 | 0.035 |
| Changes | | 0.125 |
| Fronts' bulletins | 0.164 | 0.132 |
| An engine's longest turn, ms | 194 | 12 to 14 in three quiet runs; 20 to 129 in crowded ones |

Five times a second, each engine sent each engine and front a load that named every dispatcher. Now it names only the busiest, which is all that the status shows.
Four watchers get the whole load each time, in turn. The others get the fields that changed, without those that only the status needs. So the status's figures for layers
may be 16 s old at this size. A watcher of 0.2.1 does not ask for changes, and gets whole loads. The long turn went when routes stopped searching all cells for each layer.

Reporting more seldom in a large cluster would be simpler, but the engines' shared budget counts on hearing the others within two reviews.
A tree through the stewards would make the cost linear, but adds a hop whose failure blinds a coordinator. It is the next step: this still grows with the square,
so the same cluster with twelve cores a coordinator would pass the limit twice over.

These are the frames' bytes. Packets' headers and TLS would add about 0.2 Gbit/s (derived), most of which keep-alives cost anyway.
Dispatchers' health is a further 0.3 Gbit/s, which is unchanged and not counted in the limit.

## The leader's loop

| `benchmarks.growth.leader`, ms | before | now |
| --- | --- | --- |
| A usual round | 36 | 7 to 10 |
| The longest round, which places or evens out 300 cells | 214 | 25 to 28 |
| A fold's longest turn | 121 to 158 | 25 to 41 in eight folds on a quiet machine, and 90 in the ninth |

A usual round compared every coordinator's links with every other's, to find a better leader. A leader that is cut from nobody now skips that.
Placement counts in arrays, and chose as before in 6,000 random steps.

A fold now yields between batches. That alone left turns of 35 to 105 ms, nearly all in decoding the head that it had just written. It now carries out its own decision without reading it back.
That left 44 to 88 ms, from eight shards in one turn, so it takes two at a time. A whole fold costs 6 to 10 s of CPU in every two minutes.
A new leader that finds a fold half done, or a front that reads credit just then, still decodes it in one turn.
We guessed that a thread would be the answer, but the decoder holds the interpreter's lock. Smaller folds would each rewrite all 128 shards.

Naming the code that ran in each long turn showed what was left. It was no collection of garbage, as we had guessed. Eight batches were united in a turn, and a whole fold's batches were freed in one.
Now they go two at a time, and each is freed once it is used. On crowded cores the longest turns of three folds fell from 47, 48 and 48 ms to 35, 25 and 27.
On a quiet machine they are **27, 24 and 15 ms**. The one turn of 90 ms did not come again, before or after.

**The market's longest calls are still near the limit, or over it.** Its long report comes at the 174,763rd device, where Python doubles the table of devices. That took 14 ms with 1,908 page faults.
A VM that has not touched that memory yet may explain the 61 ms of [the earlier run](expected-demand.md#the-leaders-loop). It happens once in a leader's term, so it was left.
On cores that it shared with tests, the longest round took 66 ms, and so did the loss of a dispatcher. With 4,000 downloads running, a round of 35 to 50 ms came about once a second. A run on the quiet machine was cut off before it reported.

## The store misses its limit

| `benchmarks.growth.store` | the primary's cores | of the stewards' visits, those that were made |
| --- | --- | --- |
| Before | 1.46 | 18% |
| The mark beats ten times a second in all, credit is stored every 4 s, and stewards visit once a second | 1.22 | 61% |
| Those, and 1,024 barrier documents in place of one | 1.61; 1.77 | 96%; 74% |
| The same in three quiet runs, with secondaries at 0.72 to 0.77 | 1.33 to 1.42 | 100% |
| The same, crowded, without the 77 further stewards | 1.22 | |

Each steward changed the mark's one record twice a second, and tried again when another had come first. Each shared read also wrote to one barrier document.
The store then kept up, but used twice its limit. The first row was not run on a quiet machine, so the size of the gain is uncertain.

We took the stewards for the small part of what was left, which was wrong. One pair of runs on a quiet machine, in which every visit was made:

| Cores | The primary | Each secondary |
| --- | --- | --- |
| Before | 1.45 | 0.75 |
| With [fewer rounds for the stewards](store-cost.md#the-stewards-rounds) | **0.90** | 0.46 |

The primary still misses 0.7. Counted in the source, the stewards now send about 480 commands a second, the dispatchers 240, and the requests up to 600.
Under a smaller load, 47% of the primary's time is in running commands, and no function stands out. So only fewer commands will help.
The next steps are to send the tally in its write's command, and to let a heartbeat remember its revision. The first changes what guards confirmed data, and was not worth that risk just before a release.
The benchmark leaves out folds, and the 157 further fronts' own calls.
