# First copies, moves and rollouts on real sockets

## The problem

The market's figures came from its simulator. On real sockets `double-outage.toml` was covered after 183 s, where the simulator
said 116 s (both from the end of the ramp). The main job made 1,400 needless moves, and a small rollout did not serve in 158 s.
Unless a figure says "real", it is simulated. Real runs had one 8-core VM each, and are single runs.

## Why the simulator disagreed

It reported a silent device after 1 s, and a whole network at once. Dispatchers missed devices one by one, as heartbeats fell
due, over 4 to 11 s, and the market needs both of a device's dispatchers to agree. Meanwhile it gave first copies to dead phones,
and took "spare" holders whose companions were dead. With that delay in the simulator, the old market gives there what it gave for real:

| `double-outage.toml`, old market | covered at | uncovered slice-s | downloads | most at once |
| --- | --- | --- | --- | --- |
| real | 183 s | 12,682 | 482 | 423 |
| the old simulator | 116 s | 7,590 | 465 | 232 |
| the simulator now | 182 s | 12,494 | 489 | 422 |

So both were mended. Dispatchers ping quiet devices where a loss matters, and the market distrusts a network while it falls.
Believing a cell's primary alone would be quicker still, but a dispatcher that is cut off would then start thousands of downloads.

Real runs of the new market, in order. The bound for the lost slices is about 35 s:

| state | lost slices have holders after, over the bound | what was wrong |
| --- | --- | --- |
| pauses, and duplicates only for a slow link | 1.76 | Moved phones did not start. A worker kept its old slice for a sum whose verdict waited for the lost slices. |
| that mended; holders pinged | 1.44 | Idle dead phones got first copies. When the origin eased, stale rates passed for slow links, and 43 copies began again. |
| both mended | 1.19, 1.18, 1.17, 1.20 | |

The first guess at the stalls was a lost grant. A line of the market's state every 2 s, and then a trace in the worker, found each cause.

## Pausing

A pause is a grant without the slice, so the protocol did not change. The holding stays booked: cancelling it would make its slice
urgent again, and start other moves. Pausing everything for any first copy was not built: under churn some slice always lacks its
holder, and no second copy would ever end.

A duplicate's pace was first taken from a max-min share over the measured rates. On `uneven-links.toml` one early measurement made
all 960 copies look late, and the model was never covered. The origin divided by the number of first copies is cruder, and safe.

## What a move for load waits for

Utilisation from an even split of each device is far off: on family seed 2 at half load it read 4.7 while nothing waited. Real runs, load 1.5:

| signal | seed 11, work over the bound | why |
| --- | --- | --- |
| a slice's proofs wait over four round trips | 0.57, no moves | Large devices step in at 2.4 round trips, so the wait stays there, and prompts queue instead. |
| over one, while rows queue for sums | 1.00 | Seed 13's hot slice showed no wait for proofs at all. |
| the dispatcher adds the rows' wait, by how often the slice has no idle holder | seed 13: 0.92, from 0.36 | Kept. |

Relieving only the slice that waits takes a download's time for each in turn, since it slows the chats and hides the rest. Balancing
everything at any wait moved 197 phones in a fleet at a quarter of its capacity. So slices with room at the usual demand are left alone.
A margin for a mover's own cell, meant for free room, made `shift.toml` take two waves (235 s, not 121 s).

**Placing a new fleet by guessed demand** would spare the first wave of moves. Showing the routers random rows finds the toy's hot
slices (correlation 0.96). On Granite 3.1 1B it is worse than no guess: -0.56 by expert, against 500 tokens of text. Token embeddings gave
-0.25, and the trunk without its experts 0.35. It was dropped, since it would help only the toy.

**Spreading by measured speed** was dropped too. On family seed 3, layers with the same devices differed twofold by the dispatchers'
speeds. Devices are spread by counts, and a cell gives one up only if its count is uneven as well.

## What is still missed

Seeds 0 to 59 of the drawn cases were tuned on. Each later hundred was fresh when it was run, and the old market ran in the same simulator:

| seeds | old | new | outages | slow holders | cold starts | steady | rollouts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1000 to 1099 | 66 | 78 | 8 | 13 | 19 | 18 | 20 |
| 2000 to 2099, after the roll call was added | 64 | 79 | 12 | 12 | 19 | 16 | 20 |
| The same, if losses were noticed at once | | 84 | 13 | 17 | 19 | 16 | 19 |
| 3000 to 3099 | 71 | 83 | 12 | 16 | 20 | 15 | 20 |

The aim was 90. The bound knows every link and needs no time to notice. The market learns a link only by using it, and a copy on one
that is a third slower is not worth beginning again. Under steady demand, small thin fleets move holders to slices that churn has left with one.

Four shipped cases are worse than with the old market, within their limits:

| case | old | new | why |
| --- | --- | --- | --- |
| `sybils`, covered after | 221 s | 254 s | Volunteers now go in random order, so the stranger's network gets its equal share of the last first copies. |
| `thin-outage`, downloads | 0 | 44 | Moves for a bottleneck in the ramp are still under way. |
| `churn`, downloads | 173 | 245 | A wave of moves for load, which ends the overload after 4 minutes and not after 58. |
| `rollout`, least load carried | 100% | 92% | It serves after 157 s, not 867 s. |

The market's CPU time for a device rose from 70 to about 135 µs, and its code from 2,060 to 2,570 lines.

## Three tests that had been loosened

A second reading found that none was as strict as before, and all have their first limits again. Layers were even after 27 s, not 25, since a new leader
doubted all waits for 20 s from its own start. Whatever ended the last leader began at least a takeover's 3 s earlier, so the doubt now dates from then.
On the fresh seeds 7001 to 7060 that changed a figure in one case, and the same 13 miss a limit either way. The test still has to supply the waits: by design,
layers that nobody waits for stay uneven.

## The figures at the end

**Real sockets**, with `shoal bench`: one run each, on one 8-core AMD EPYC VM (six for the fifth row). The names are those of [scenarios](../scenarios/README.md), and times count from each one's event.
The simulator's figures are from `benchmarks/market/agreement.py`. "The best" is the least time that any placement could take.

| Scenario | Figure | Measured | Simulated | Downloads, measured and simulated |
| --- | --- | --- | --- | --- |
| `double-outage` | The 134 lost slices have holders after | 42 s, or 1.20 times the best | 43 s | 464, 460 |
| The same, `--seed 1041` | The 154 lost slices have holders after | 47 s, or 1.17 times the best | 44 s | 492, 519 |
| `market/cold-crawlers` | Every slice has a holder after | 59 s, or 1.31 times the best | 68 s | 538, 547 |
| `herd` | The most downloads at once. No slice ever lacked a holder | 204 | 200 | 597, 600 |
| `stars-fifth` | The new version serves after | 13 s, where 60 are allowed. Killing the leader made no device move | 9 s | 814, 860 |
| `market/slow-holders` | The longest pause of chats, p99 | 39 s, for a download of 35 s | | 56, 31 |

Some slices' only holders left before second copies had arrived. So in `double-outage`, a slice was last without a holder 55 s and 70 s after the loss.

**Narrow slices**, on real sockets and 32 cores, one run each: `market/narrow-slices` serves 69% of the tokens a second that its uplinks allow during a publish, and makes 0.46 downloads for each copy of a slice that the fleet holds.
At three times the size, the downloads are 0.47, but it serves only 50%, because its dispatchers are nearly full. [Expected demand](expected-demand.md) has the seeds, and the leader's cost at 250,000 devices.

**Simulated**, [the shipped cases](../scenarios/market/README.md) have their own table. Of the generated cases 3000 to 3099, 81 meet their limits. There are 20 of each kind. All cold starts and rollouts pass, as do 17 with steady demand, 14 with slow holders and 10 with outages.
Most misses have a bound under 20 s, of which noticing the loss takes 2 to 6. Others wait for a slow link that had never been measured. Small fleets whose devices come and go also move more than the allowed 0.5% of them in four minutes.
