# Expected demand, and whole rollouts

## The problem

A fleet started even, and found its hot slices by waves of moves, again after each publish. `narrow-slices` did 0.45 of its bound on real sockets, and single GPUs moved up to 23 times.
A whole new version took 120 minutes and 25 TB, and then carried 47% of the load (simulated).

"Virtual" figures are of one layer with the real market and dispatcher, from `python -m benchmarks.market.waves`. "Simulated" ones are from `shoal simulate`, whose calibration has an error of 10% in each slice.

## Where the expectation comes from

[An earlier try](moves-and-first-copies.md#what-a-move-for-load-waits-for) guessed demand without running the experts, and failed on a real model. An import already runs 900 tokens of text through all of it, so it now counts the picks.
On Granite 3.1 1B, by expert, against 6,000 characters of three other texts:

| Text | Correlation | Demand misplaced by the calibration | By an even fleet |
| --- | --- | --- | --- |
| A page of this manual | 0.88 | 12% | 29% |
| Python source | 0.88 | 13% | 31% |
| The licence | 0.56 | 21% | 25% |

That is an error of about 30% for single experts, and so about 10% for a slice of sixteen (derived). DeepSeek's real router is untried.

- **The counts are beside the manifest.** In it, they would change every toy's and import's hash, and 0.2.1 would refuse the unknown key. The publisher puts them in the store, with the word to stage.
- **A toy runs the same forward pass,** on 1,024 of its own words: an error of 13% for slices of two experts. The import's English reaches a toy as bytes, and gave 79%.
- **A correction is carried over only as far as two calibrations agree.** A tuned model keeps its predecessor's errors, and an unrelated router does not. This is reasoned, and not measured on real pairs.

## Narrow slices

Fixed placements showed the aim (virtual, at rest). With each kind of device spread as demand is, the layer did 0.84 of its bound. With large devices spread evenly, it did 0.74 to 0.76.
The guess had been that cold slices need the near devices. Instead the hot slices need the large ones, which send one sum for several experts.

| Virtual, seeds 10001 and 10002, through the publish | Work over the bound | Downloads a copy, after the ramp |
| --- | --- | --- |
| The old market | 0.60; 0.59 | 0.44; 0.44 |
| With the expectation and the rollout's new order | 0.63 | 0.37 |
| With the rules below too | 0.72; 0.75 | 0.49; 0.46 |
| The same, without a calibration | 0.69 | 0.49 |
| The same, with a shuffled calibration | 0.68; 0.70 | 0.57; 0.57 |

1. **Moves for load go by counts.** Dispatchers' speeds for equal phones ranged from 3 to 13 pieces a second. By those, the fastest went first: laptops ended with 89% hot slices, and phones with 26%.
   Now a slice's price to a device depends on its holders of that size, so there is an end to reach. Speeds count only for a bottleneck with nobody on the way, one holder at a time.
   A donor is still protected by its speeds as well; without that, work fell from 0.77 to 0.73.
2. **Heat is measured on the serving version alone.** Conversations stay on the old version, and the new one's chats wait for their hot slices. In the sum of both, those slices showed only the demand that they could serve, so each wave added a little.
   Dispatchers now report the old version's part. Prices run 30% ahead of the shift (0.77, against 0.73 without), and the wave lasts until it is over.
3. **That lead waits for measurement.** When it followed the calibration at once, a shuffled one cost 0.90 downloads a copy. But it still cost 0.85. The real cause was the moves before a switch, below, so only a fleet under 40% of its capacity now makes those.
4. **Large devices trade spare slices for the hottest.** They arrive first, and fill up with first copies. On real sockets five of ten GPUs held no hot slice, and nothing waited long enough to move them.
5. **A move must pay.** Its gain is cut by the download's share of half an hour. This stops only very slow links, and changed no figure here.

Lower aims (1.0 times the mean, not 1.2), and moving for slices that seem full and don't wait, changed nothing beyond noise.

**On real sockets,** one run each on a quiet 32-core AMD EPYC VM: `narrow-slices`, with seeds 61 and 63, did 0.69 of its bound with 1,653 downloads. The old market was not run beside it.
With all later changes to the market, the same run did 0.68 with 1,600 downloads, and kept every promise and limit.
`narrow-slices-large`, seed 10007, made 0.47 downloads a copy, but **did only 0.50**. Its busiest dispatcher used 0.94 of a core, and work was no higher before the publish.
With free CPU, a layer of that size does 0.81 (virtual). Several cells a layer were not tried. In both runs, moves still trickled 100 s after the switch, as conversations left the old version.

## When hot experts move

A fleet that is placed for one router is further from the next than an even one. `shift` then carried 83%, not 90%, and needed two waves.
So spare holders now move before the switch, and neither `shift` nor `thin-shift` is overloaded at all. They serve after 232 s and 114 s, and not at once.
A first form waited in fleets whose GPUs could carry any slice, and `small-rollout` never served. It now waits only if a slice's holders could not carry it with all of their time.

**A wrong expectation costs downloads here.** With a shuffled calibration, `thin-shift` is overloaded as long and as deeply as before (121 s, and 89% carried). But it serves 114 s later, after 535 downloads and not 318.
No measurement of that version can tell before the switch.

But the likeliest cause is that a cluster's chats are unlike the calibration's text, and the serving version shows that. If its calibration was further from its demand than even heats,
the next one is not believed. Simulated on `thin-shift`, seeds 11001 to 11003, with both calibrations shuffled:

| | Downloads | Serves after | Least carried |
| --- | --- | --- | --- |
| 0.2.1, which has none | 322, 344, 340 | At once | 89 to 92% |
| Always believed | 572, 546, 586 | 114 s | 88 to 90% |
| Now | 325, 344, 337 | At once | 89 to 91% |

A wrong calibration after a right one still costs those downloads. Only giving up the early moves would avoid that, and with them the gain of every right one.
With shuffled calibrations `whole-rollout` makes 3% more downloads than 0.2.1, and carries 73 to 83% of its load, against 38 to 39%.

## A whole new version

A device's uplink is its limit, so its first new slice gives the version all of its capacity. The largest used to take sixteen before a laptop got one.
Now each takes one first, and each version counts the whole of a device that holds both. Leaving an old slice needs no margin, and the switch comes at 48% of both versions' capacity.

| Simulated | Serves after | TB | Least carried |
| --- | --- | --- | --- |
| One layer, seeds 10001 to 10003: the old market | 1,743 to 1,782 s | 0.41 to 0.42 | 47 to 48% |
| Now | 1,270 to 1,274 s | 0.30 | 90 to 91% |
| With an error of 30% | The same | 0.30 | 85 to 86% |
| With a shuffled calibration | 1,260 to 1,275 s | 0.30 | 70 to 74% |
| All 40,000 devices at 30 Gbit/s, seed 10001 | 80 minutes | 16.9 | 88.5% |
| What `shoal model publish` foretold for that | 77 minutes | 16.6 | |

"Carried" is the demand within each slice's capacity. The busiest slice sets the chats' pace, which fell to 47% for a while in the large run. That was not checked on real sockets.

Once waves lasted longer, this rollout stopped at 81%. An old slice's price was the highest for every phone, and its download was then put off behind the rollout. So no move for load is made while new slices are on their way.

**A thin fleet then took three waves of downloads,** where 0.2.1 took two: `thin-rollout` served after 348 s on three seeds of five. There were two causes.
Its load did not need 48%, so 40% is now enough if the load would fill at most 0.6 of that. This alone mended one of two seeds.
On the other, the switch awaited the hottest slices, while cold ones got their second holders. A new slice's risk now counts its holders over its heat.
With both, seeds 11, 11002, 11005 and 11006 serve after 231 s and carry 99.8%. The last two were fresh. On seeds 11001 to 11004, 0.2.1 takes as long, and carries 95 to 97%.

**Staging** can't simply stop before the switch, where the old version has lost half of its phones. It takes only what that would not miss. Publishing again is the switch, since a second command would repeat all of its waiting.

## The leader's loop

`python -m benchmarks.market.leader` plays 250,000 devices. These held the loop, in CPU time on a crowded machine:

| What | Took | Now |
| --- | --- | --- |
| `Cover.moves` packed the whole fleet | 1.2 s at 40,000 | No packing needs more devices than slices, so it looks for the roomiest, 10,000 a round. It rests while the origin is full |
| Collections of garbage | 220 ms for a young one | A young one after each round, and no full one during a large fleet's term. Low thresholds failed, since new reports replace old ones and count for nothing |
| A new leader's first report from each of 60 dispatchers | 100 ms each | They send 12,000 devices between them, five times a second |
| Queueing every device for a new version | 110 ms | A few in each round |
| Downloads that seemed stalled, since their reports lay unread | 90 ms, and false strikes | Unread progress counts |
| The status, a review, a rollout's capacity | A walk over the fleet each | Kept as devices change, or spread over rounds |

The market also rests for as long as it has worked.

On the quiet VM, beside a running bench, it took 0.57 of a core in its busiest 10 s. The longest round was 42 ms, and a change of version 44 ms.
**The longest report took 61 ms, so the benchmark failed.** On the crowded machine that was 17 ms. [It is a table that doubles](growth.md#the-leaders-loop).

## Luck, and what is still missed

- `double-outage` limits the end of the last gap, which depends on whether a sole holder happens to leave late. The old market and the new each miss it on one seed of four.
  Three roundings of the holders' quotas were tried. The one that matches the moves' own keeps that limit on the file's seed, and the other two did not.
- `cold-crawlers` missed its limit of 1.5 times the bound in the simulator before, at 68 s, and now takes 78 s. At 68 s, a downloader left at the last moment and its replacement drew a slow link.
  The longer time seems to be luck: on seeds 11001 to 11012, the two markets end at the same moment in eleven, and send their first copies equally fast in all. On the twelfth this one takes 102 s, against 66 s.
- Of the drawn cases 3000 to 3099, 81 keep their limits, where 83 did: two fewer with outages, two fewer with slow holders, and two more under steady demand.
- `thin-rollout` is no slower than in 0.2.1. On seeds 12101 to 12104 both serve after 231 s, which is two waves of downloads. This market carries at least 99.7% of the load, and 0.2.1 carries 95 to 96%.
- `churn` has 7.5 uncovered slice-seconds on its file's seed, where 0.2.1 has none. That is luck too. A gap needs a sole holder to leave, which happens about once in such an hour, so the time with one holder says more:

| `churn`, seeds 11 and 12101 to 12103 | Uncovered slice-seconds | Slice-seconds with one holder | Downloads |
| --- | --- | --- | --- |
| 0.2.1 | 0, 0, 6.5, 34 | 3,276, 2,745, 2,808, 2,637 | 245, 223, 233, 244 |
| Now | 7.5, 31.5, 0, 0 | 3,006, 1,890, 3,024, 2,079 | 124, 103, 131, 111 |

**No placement would end these gaps.** In `churn` a carrier's phone is away 3.2% of the time, and another 1.6%. There are 3.75 phones for a slice, and a download takes twice as long as the mean absence.
By our calculation, even the best fixed placement must expect 5.8 uncovered slice-seconds in that hour.
In `cold-crawlers`, 127 of the 128 slices have a holder after 51.5 s. The last is granted anew at 49.5 s and comes 18.5 s later, at a good link's full speed. That misses the limit by 0.4 s, and the origin had no room for copies in reserve.

**A version of another shape** seemed to be placed less evenly than under 0.2.1: on 20 seeds of 30, against 25. That was luck too. Of 600 seeds it is even on 457, and 0.2.1 on 447.
