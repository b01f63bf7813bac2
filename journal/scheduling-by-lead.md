# Scheduling by lead, and protecting readers from a crowd

## The problem

Drafts hardly moved the p99 gap, since the replies with poor guesses set it. A simulation had promised a third less from favouring the replies whose release buffers are about to run dry.
A reply's **lead** is how long its reader could go on if no more tokens were sampled.

We first traced every engine on real sockets, on a quiet 32-core machine, at `5e84a029`. That showed three other faults:

| Scenario | What the trace showed |
| --- | --- |
| `real-chat-drafted-small` | Long prompts fill the fleet by design, and a full fleet got no drafts. They fell from 0.8 a pass to none within 30 s, and the pace went from 55 to 71 ms |
| `rush-small` | The windows were 58, 69, 66 and **104** ms. The worst was the leader's death, and not the crowd. Passes slowed by a quarter for ten seconds, but the pace rose by up to three quarters |
| `drafted-tenth` | Tokens were made every 66 ms, and the p99 gap was 99 |

**Sockets** below means that machine, with emulated devices and drafts, one run each, and no wrong answer. Scenarios were cut to 30 or 60 s without their outage.
**Virtual** is `benchmarks/engine/scheduler.py`, mostly with 2.3 ms added to each call and 1.2 ms to each frame, one run each. A **replay** puts a run's recorded samplings and checks through a model of the buffer.

[Later runs on sockets](needed-pace.md) replaced the pace below, and favour fewer replies.

## What we kept

| Part | What it gains by itself |
| --- | --- |
| A slowing lengthens the pace once. Late tokens used to stretch it, and the measured pass then multiplied that. The stretch also grows sooner, and the pace follows passes more slowly | Replays of socket runs: `drafted-tenth` 97 to 83 ms and 88 to 79, `real-chat-drafted-small` 79 to 76, a leader's death 75 to 71. With drafts, the p99.9 gap is up to twice as long, since more tokens are late |
| Drafts go before long prompts, and a full fleet asks for surer ones | Not run alone. With the next two and a looser limit in flight, virtual `real-chat-drafted-small` went from 79 to 56 ms |
| A short lead has a lower bar: the others' bar, squared | Virtual `drafted-tenth`, with one pace for all: 85.5 to 83.3 ms |
| As bundles get dearer, only the shortest leads have one for each draft. That replaces a switch with hysteresis | The same, for a fifth of the replies: 85.5 to 83.2. With the lower bar too, 80.5, and 75.5 for 45% of them |
| Twice as many prompt tokens in flight | Virtual `real-chat-small`: long prompts' p99 from 5.7 to 4.6 s, and 4% more work. Once dispatchers had [carriers](carriers.md), 4.4 to 4.2 s on another seed |

Only a lead's **rank** among the engine's last 1,024 counts. The simulation had needed other thresholds for each depth, since at four layers a check outlasts five passes, and at 60 not one.

## On sockets

| Dispatchers | Engine | `drafted-tenth`: p99 gap, ms; tokens a second; first token, s | `real-chat-drafted-small`: p99 gap; work; long prompts' p99, s |
| --- | --- | --- | --- |
| Without carriers | As it was | 99; 5,770; 1.05 | 77; 13,179; 19 |
| | The simulation's design | **118; 5,027**; 1.01 | 62; 12,945; 20 |
| With carriers, on other seeds | As it was | 129; 4,760; 1.31 | 72; 13,921; 11.1 |
| | All of the above, and near devices by lead | 105; 5,015; 1.48 | **80**; 15,313; 7.3 |
| | The same without near devices, and no bundle for each draft | 108; 5,434; 1.22 | |

The last row is nearest to what we kept. **What we kept did not itself run on sockets,** and the aims of 70 and 47 ms are far off.

The accounts: in that last run a pass took 172 ms and yielded 2.4 tokens, so tokens were made every 72 ms. The best fixed pace, in hindsight, was 73 ms, and the replay gives 79.
Clients saw 108. About 0.9% of tokens were late at the engines, so we infer that delays in fronts and clients pushed that past 1%, where a p99 is a late token's gap.
With real chats a pass took 125 ms, and tokens were made every 60. **Both aims are below the mean gap of sampling, so no pace can reach them. The pass must get shorter.**
Every prompt that is read sooner also slows the replies beside it, which is why the fourth row's real chats have more work and a longer gap.

## What failed

- **Near devices for short leads,** which was the simulation's largest gain. A reply that is ahead counts a near holder's advantage for less, out to the farthest holder that replies need.
  At full strength it sent most rows too far, and cost 7% of the tokens in virtual time, and with the other parts 13% on sockets. At half strength it gave 9% of the gap in one virtual pair and nothing in another.
  On sockets, it and more bundles together cost 8% of the tokens, and a fifth more for first tokens. We did not part the two. [The patch](near-devices-by-lead.patch) applies to `897b0754`. Try it where coordinators have CPU to spare, at 60 layers.
- **A pace set by late tokens alone.** It rose too slowly on a ramp, with 9% late, and fell too slowly after one: virtual `rush-small` had 90 ms in its calm window, for 78.
- **A smaller fixed stretch for drafts,** where a first token's hold is many passes. With it, and with near devices and the wider pace below, seven of twenty small fleets had a p99 over a twelfth longer than before.
- **One pace for all but extreme replies,** where a reply keeps its own only if its drafts gain twice or half as much as the others'. It gave the fitted twins of `drafted-tenth` another 8 to 11%. But with the weak drafter, three of four small fleets were worse by a quarter or more. So the factor stays at 1.3.
- **Refilling the buffer after a stall.** In the replay of a leader's death it gained nothing.

## Other fleets

Virtual, on seeds 1011 to 1020 of `shoal family`, over the code before. Cells are the median and the range. Drafters are [the fitted ones](fitted-drafter.md), for 30 s at load 0.7.

| | p99 gap | Median gap | Work | First token, median |
| --- | --- | --- | --- | --- |
| No drafter; `--bursts` at load 0.3, for 90 s | 0.96 (0.80 to **1.53**) | 1.01 (0.98 to 1.03) | 1.00 (0.98 to 1.01) | 1.01 (0.94 to 1.03) |
| The weak drafter | 0.95 (0.56 to 1.09) | 0.97 (0.92 to 1.04) | 1.01 (0.90 to 1.03) | 1.02 (0.99 to 1.07) |
| The strong one | 1.00 (0.76 to **1.60**) | 0.95 (0.90 to 0.98) | 1.01 (0.91 to 1.09) | 1.04 (0.98 to 1.06) |

We chose between designs on these seeds, so they are not fresh. **They show no gain at p99.** On the two fleets that we traced, a check takes 0.5 to 0.7 s at the median, a first token is held for at most 1 s, and 1.5% of tokens are late, though the pace is stretched.
The p99 then lies on a cliff: one fleet gave 0.78 to 2.35 under rules that hardly differed. Checks are what to mend there, for example by proving the shortest leads first.
The fitted twins of `drafted-tenth` went from 79 to 68 ms with the strong drafter, and from 85 to 81 with the weak one.
Those of `real-chat-drafted-small` went from 63 to 62 and from 71 to 65, with 7 and 4% more work. Long prompts took 0.78 and 1.07 times as long.
At 60 layers, in `benchmarks.engine.chains --network-ms 15 --seconds 120` on seeds 10301 and 10302, the worst window went from 1.39 and 1.36 s to 1.31 and 1.29, with 5 to 8% more tokens and 11% more rows for each.

## The module's confidence

The multi-token module stated one chance for each depth, so a full fleet could not keep its sure guesses and drop the others. We have no real weights to fit a curve to.
So the engine learns it: guesses are graded by how many tokens lie within 2.5 of their logit, and each depth and grade keeps its own record, starting from the cited chance. Chains that were never sent count too.
A grade takes 36 µs for 129,280 tokens, where a softmax takes 267. **How well it sorts the real module's guesses is unmeasured.**

## A crowd

With carriers, a crowd's prompts are read sooner, and so hurt readers more. Virtual `rush-small`, cut to its first two windows, on seed 5:

| Long prompts wait while replies are slower than their own recent mean | The crowd's window over the calm one | `real-chat-small`: long prompts' p99, s |
| --- | --- | --- |
| Never | 1.44 | 4.2 |
| By 20%, over 20 s | 1.25 | **11.1** |
| By 30%, over 12 s | 1.48 | 5.4 |
| By 38%, over 25 s | 1.47 | 7.8 |
| **By 20%, but only for 40 s after an engine's chats have doubled within seconds** | 1.27 | 4.2 |

A fleet that fills steadily looks like a crowd to any rule that sees only the slowing. So the rule waits for a sudden rise in chats, and a crowd that takes ten seconds to arrive meets only the older ceilings.
On seeds 6 and 7 it took 1.36 to 1.25, and 1.29 to 1.23. It cost 1 to 2% of the work, and long prompts' p99 grew by 8 to 37%. It has not run on sockets.
The family's waves did not set it off on any of the ten seeds, and seed 1016's worst window is still three times its calmest.

On sockets we ran only the leader's death again, without the crowd: its window was 73 ms and the calm one 65, where they had been 104 and 58. The replay credits the pace with only 4 ms of that, and the seed and dispatchers differed too.

## The last window of `fifth.toml`

[Its cause](cost-of-0.4.0.md) is still not known. In virtual time the windows are 226, 216 and 216 ms, so it is nothing in the engine's or a dispatcher's rules alone.
The lost carrier returns in that window, and the virtual dispatcher pays nothing for 600 handshakes. A short slow spell from those would have counted twice in the pace, as above. That is a guess.
