# Pricing slices, and the rules around the price

[Later work](moves-and-first-copies.md) changed the rules for moves, downloads and whole layers.

## The problem

Giving each volunteer the slice with the fewest live holders fails in a herd. On real sockets (`herd.toml`,
`--placement naive`) it started 2,998 downloads at once, left 39,150 slice-seconds uncovered and completed no reply.
Earlier experiments proposed a posted price, `1000 x risk removed + (2 x demand / capacity)^2`, with eight rules around
it and untuned constants. The question was which parts earn their place in the real code.

All figures below are from `python -m benchmarks.market.rules`, which runs the real market in virtual time, one seed a
case. Times count from the event.

## Pricing rules

| price | `herd`: uncovered slice-s, downloads, most at once | `thin-outage`: uncovered slice-s, downloads | `thin-shift`: overloaded for | `thin-rollout`: least load carried, new version after |
| --- | --- | --- | --- | --- |
| count holders, ignoring networks and demand | 16,950; 1,306; 386 | 30,124; 151 | for good | 97%; 271 s |
| risk by network only | 0; 560; 200 | 22,215; 0 | for good | 97%; 271 s |
| load only | 4,429; 927; 202 | 30,126; 139 | 121 s | 95%; 261 s |
| both: risk weight 1000, 30 s of demand | 0; 644; 375 | 22,227; 0 | 169 s | 89%; 156 s |
| **both: risk weight 250, 10 s of demand** | 0; 559; 200 | 22,215; 0 | 123 s | 97%; 271 s |

Each term fixes a case that the other fails, so both stay. The proposed constants miss the shift's limit (141 s), and
make so many spares urgent that the herd comes near its limit of 400. The chosen ones switch versions later, but with
more of the load carried. They were chosen on these same cases, so the table flatters them.

A second holder on the same network counts a third, not the proposed half. This was reasoned, not measured: with a half,
a slice on one carrier alone is worth barely twice what a laptop's spare copy is, so the repair that `herd.toml` needs
would sit on the edge of the margin for moves.

## What each rule is worth

| without | case | figure | with | without |
| --- | --- | --- | --- | --- |
| admission by the origin's rate | `cold` | covered after | 137 s | not in 200 s |
| a quarter of the origin for spares | `herd` | downloads at once | 200 | 600 |
| duplicates of late first copies | `uneven-links` | covered after | 187 s | 298 s |
| a margin of two for moves | `thin-shift` | downloads | 315 | 588 |
| | `churn` | downloads | 182 | 235 |
| grace for vanished holders | `churn` | downloads | 182 | 2,990 (360 with the proposed 180 s) |
| | `churn` | uncovered slice-seconds | 29 | 9 |
| the freeze when a network returns | `thin-outage` | downloads | 0 | 108 |
| | `herd` | downloads | 559 | 712 |
| distrust of a network | `sybils` | strangers' share of the origin | 4% | 45% |
| | `hoarders` | covered after | 284 s | 583 s |
| the wait for better links | `cold-churn`, 160 seeds | first covered, mean | 153 s | 161 s |
| the floor under demand | `thin-shift` | downloads | 315 | 315 |

Grace has a cost: a few more seconds in which a slice with few holders has none. The wait for better links shows only
over many seeds, and loses on the shipped one (152 s against 147 s). The floor made no
difference to a shift, scattered or adjacent; it stays because a version that is still filling has no demand of its own.

## Decisions beside the price

**Whole layers are not priced by slice.** A token waits at each layer for the nearest GPU, which no slice's price can
see. So they are spread by a count of rivals, weighted by round trip. With the collective's fleet joining in random
order, each layer got 33 or 34 GPUs, the mean round trip of its nearest four was 5.6 to 6.9 ms, no device held two layers,
and nothing was downloaded twice.

**Download rates are measured.** Earlier experiments knew each link's speed; the market does not. It adds up the rates
of the running downloads, and assumes their mean for those too young to have one. Rates seen while the origin is full say
nothing about links, so they are not used for that guess.

**Networks answer for newcomers.** A limit for each identity means nothing when identities are free.

## A cold start with churn

All 960 first copies end together, at about 136 s. One of their holders leaves every 15 s, and a replacement takes 11 s
on the best link, plus the time to notice. So the model is first covered at the first lull, which is a matter of luck.
In a toy model of just that, an ideal market that notices at once meets the limit of 156 s in 94% of runs.

| 160 seeds | median | mean | within the limit |
| --- | --- | --- | --- |
| before | 154 s | 158 s | 91 |
| devices that fit a layer start at once, and a silent sole holder is replaced at once | 149 s | 153 s | 119 |

On 48 seeds the first change alone could not be told from noise, though it passed the shipped seed. Sending first copies
in waves was not built. By estimate it gains 3 to 5 s with fast links, and it needs link speeds that are not yet known.

## Moves around a change of leader

These are from `shoal bench`, on a machine that was overloaded by other work, with each move and price logged.

**The reserve.** A draining version has no floor under its demand, so load on the new one took its holders. Over the first
90 s of `faults.toml`, up to 44 of its 48 slices had under three live holders, and some had one. With the reserve, at most
13 had under three, and none had one (one run each). A fixed three was not tried: the thin fleet has under four holders a
slice, and must go below three to follow a shift. Half the mean changed no figure of the scenario files.

**The pause and the burst.** A new leader took every device for one that was returning, and froze moves for 10 s. Without
that freeze the burst only came sooner, so it had another cause: a cell's capacity seems to jump when its speeds come
from the standby alone. The fleet's rose by a fifth. Moves in a new leader's first deciding second, over the three
elections of `speed/coordinator-faults.toml`:

| | moves |
| --- | --- |
| no freeze | 16, 34, 27 |
| and twice the margin on load, while a dispatcher is away | 19, 3, 3; and in a second run 1, 4, 22 |

In that second run, 79 devices moved 2 s after a frozen coordinator woke. With its reports, one cell's capacity fell to a
third, since the market believes the slower of a device's two reports. The 22 were some of them moving back. The guess,
untested, is that the dispatcher counted its own pause against its devices.

## Downloads against calls

The emulated fleet gives a download half of the link. A real worker does not know its link's rate, and what it measures
may be the origin's, so it watches the delay instead. It times WebSocket pings, and only while it both serves and downloads.
Small ranged requests would also bound the queue, but cost the origin ten requests a second for each download. Only
the first was built. At 10 Mbit/s calls still wait up to 270 ms, probably because a socket is read 256 KB at a time.

## What failed

- A holder's time to prove its slice kept running while it was away. On return it counted as nothing for half a second,
  and a move filled the gap: 852 downloads in the hour of churn. Lengthening the grace, the first guess, had barely helped
  (979 before). Tracing single slices found it, and the fix gave 182.
- Identities that lied were barred, but left no mark on their network, and took 70% of the origin.
- Limiting each network to twice all others' downloads did nothing against hoarders on five networks, who took the whole
  first wave. An equal share for each waiting network does, once distrusted networks are left out of the count.
- Eight equal workers sometimes left two slices with two holders: those with room already held them. Now such a worker
  takes any slice, which frees another to help. That still left 8 of 300 ragged starts uneven, since no worker would give
  up part of a whole layer. With that allowed as a last resort, none of 3,000 is.
- The first herd on real sockets ran 602 downloads at once where the simulator ran 200. The bench had given each of three
  coordinators the whole origin's rate, and the leader adds them up.
- Reviewing holders without a rest, and weighing moves that the full origin then refused, took most of the market's time.
