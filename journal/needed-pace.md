# A pace from what tokens needed, and what the slowest gaps are made of

## The problem

[Scheduling by lead](scheduling-by-lead.md) had been tuned in virtual time. On sockets, `drafted-tenth` made 15% fewer tokens than 0.3.1, and its p99 gap was 111 ms though tokens were made every 77.
Nobody knew which wait the slowest gaps were.

**Sockets** below means a 32-core machine with emulated devices and drafts, one run each, with every answer and credit right. **Virtual** is `benchmarks.engine.scheduler --cpu 0.6`, one run each.
A **replay** puts a run's recorded samplings and checks through the real release buffer under other rules, so it has no noise but can't change the drafts.

[Later runs](real-chats-gap.md) found that this pace overshoots where checks are slow, and changed it.

## The accounts

`benchmarks.engine.slow_gaps` traces every engine, and matches its replies with the clients' records. It sorts the slowest 1% of gaps by cause. *Way* means that the client's gap was a tenth longer than the engine's.
*Check* is a late token whose check was among the slowest tenth, *pass* any other late one, and *pace* the buffer's own choice. The rest moved or were cut off. Times are in ms.

| Sockets | Tokens a second | Made every | Median; p99; p99.9 | The engines' p99 | Late | Check; pass; way; pace, % |
| --- | --- | --- | --- | --- | --- | --- |
| `drafted-tenth`, before | 4,994 | 77 | 84; 111; 160 | 95 | 0.29% | 7; 13; **74**; 1 |
| After | 5,315 | 76 | 79; 102; 198 | 88 | 0.54% | 11; 27; **55**; 2 |
| `real-chat-drafted-small`, before | 3,411 | 64 | 73; 90; 474 | 82 | 0.70% | 33; 32; 33; 1 |
| `rush-small`, before: calm | 1,576 | 55 | 60; 66; 105 | 65 | 0.17% | 16; 0; 18; 66 |
| The crowd | 2,220 | 75 | 76; **166**; 626 | 156 | 1.77% | 39; 51; 9; 0 |
| Slow GPUs | 1,789 | 58 | 62; 71; 73 | 70 | 0.07% | 6; 0; 0; 91 |
| The leader's death | 1,495 | 58 | 63; 73; 400 | 71 | 0.48% | 25; 20; 6; 16 |
| After: calm | 1,624 | 54 | 56; 59; 124 | 58 | 0.43% | 39; 1; 11; 49 |
| The crowd | 2,173 | 66 | 72; **116**; 615 | 97 | 1.19% | 48; 36; 16; 0 |
| Slow GPUs | 1,745 | 58 | 62; **77**; 86 | 77 | 0.10% | 9; 0; 0; 89 |
| The leader's death | 1,555 | 57 | 59; 76; **850** | 74 | 0.23% | 17; 5; 4; 20 |

Before is `0dd18e15`. After has nearly today's rules, and also the dispatcher's changes of that hour. It still had the longer first hold that failed below, and a least stretch of 3%. Each pair has one seed.
`drafted-tenth` was cut to 30 s. Its median first token went from 1.25 to 1.09 s, where 0.3.1 has 1.07.

**Much of the way was the bench's.** A heartbeat in each event loop showed that the one process which played all 500 clients spent 2.3% of its time in collections, of 19 ms each.
Engines, fronts and that process also each waited for a core 1 to 1.3% of the time, 11 ms at a time. A front's own work, such as its metrics page, stalled it under 0.1% of the time.
The bench now has more client processes where layers are few, and freezes their heaps. That gain is the bench's, and no figure here has it.

## The pace

Replays showed the largest loss. On fleets with slow checks, the best fixed pace in hindsight had a p99 a quarter to two thirds below the buffer's.
The stretch integrated late tokens. It took several seconds to answer a slow spell, and a p99 is set in a third of a second.

At a steady pace, a token is on time if some earlier token of its reply was ready late enough. So **each token has one number, the pace that it needs:** the least slope from any earlier token to itself.
That is an edge of a convex hull, which costs a few operations a token. The pace is now the 99.5th percentile of the last 30 s of needs. Tokens that were not late count too, so it moves before the cliff.

Replays of 15 to 33 runs: `drafted-tenth`, real chats, crowds, 60 layers, the family, and up to three on crowded sockets. Cells are geometric means, over the old buffer's. Rows in one block share their runs.

| | Worst window's p99 | p99.9 | Median |
| --- | --- | --- | --- |
| The old buffer, holding up to 60 s and not 2 | 0.98 | 1.00 | 1.00 |
| That with one pace for all, and a fixed stretch of 8 or 15% | 1.17, 1.21 | 1.06, 1.10 | 1.00 |
| Needs, remembered for 5, 10, 20 and 30 s | 0.81, 0.80, 0.78, 0.78 | 0.84 to 0.88 | 1.09 |
| Needs for 10 s, as shares of the present gap | 0.83 | 0.74 | 1.13 |
| | | | |
| Needs | 0.80 | 0.89 | 1.07 |
| **A buffer that is ample goes at the least stretch:** at 1.5, 2 and 2.5 first holds | 0.86, 0.80, 0.80 | 0.94, 0.89, 0.89 | 0.94, 0.97, 1.03 |
| | | | |
| Both | 0.79 | 0.90 | 1.00 |
| Needs from the real release 40 tokens back, and not from the reply's start | 0.77 | 0.87 | 1.00 |
| **The gap at which tokens are made is followed in 1.3 s and not 4, with a least stretch of 5%** | 0.75 | 0.87 | 1.00 |

We took 2.25 holds and 4%, since 5% cost a steady fleet without drafts 2%. The median flatters where replies are short and checks slow: most tokens can then leave at the reply's end, and one fleet's median was a twentieth of its pace.

These rules are gone: the integrator with its gain, credit and memory; its guard against counting a slowing twice; a fixed stretch for drafts; a range for the followed gap; and a limit of the buffer in passes.
No replay can tell a reply's own pace, for drafts that gain twice or half as much, from its absence. It stays, since no scenario mixes replies that lookup guesses well with those that it can't. A test has that case.

## Drafts

**A long batch switched drafts off.** Beyond two chats there were none once the trunk's batch took an eighth of the devices' time. That was meant for `shoal up`.
But a card's batch over 60 layers takes some 4 ms by `whole-server.toml`'s assumed times, which is a third (derived), and that scenario's three layers hide it. We found it in virtual time, where long contexts set it off and on.
The rule now also needs devices next door.

**Drafts yielded to short prompts.** At 60 layers a burst of those took all drafts away for some seconds, and doubled every reader's gap. A draft that is kept costs no row, so now they yield only to replies.

| Virtual `real-chat.toml`: 60 layers, the strong drafter, one seed. Each row adds to the last | Worst window's p99, s | Median, s | Work a second | Short prompts' first token, s |
| --- | --- | --- | --- | --- |
| Before (a ramp of 60 s, and not 90) | 1.50 | 1.10 | 15,182 | 8.0 |
| Drafts beside a long batch | 1.33 | 0.84 | 16,579 | 9.6 |
| The new pace, and drafts before short prompts | 0.88 | 0.71 | 17,037 | 9.3 |
| A full fleet's bar at 0.45, and not 0.6 | 0.83 | 0.69 | 16,626 | 10.2 |
| The bar at 0.48, fewer favoured, and the longer first hold that was then dropped | 0.78 | 0.69 | 17,540 | 10.6 |

The new pace alone made that replay worse, at 1.40 to 1.47 s. Documents' p99 was 111 to 134 s throughout, with the simulated dispatcher's core full.

**Favouring cost more on sockets than it gained.** Five sets of rules took turns of 15 s in one run of `drafted-tenth`. Its host was disturbed, so differences of 5% mean little.

| Favoured ranks; split chains | Tokens a second | Drafts a pass | Made every, ms | Median first token, s |
| --- | --- | --- | --- | --- |
| 0.1 to 0.6; by lead | 4,532 | 2.82 | 87 | 1.32 |
| None; none | 4,513 | 1.95 | 90 | 1.10 |
| 0.1 to 0.6; none | 4,162 | 2.91 | 96 | 1.22 |
| None; by lead | 4,475 | 1.95 | 91 | 1.18 |
| **0.05 to 0.25, at most four drafts; none** | 4,854 | 2.23 | 85 | 1.10 |

So ranks of 0.05 to 0.3 are favoured, with a power of 1.6 and not 2, and chains split only below a load of 0.55, and not 0.8. Without any favouring, ten fresh fleets' p99 was 2% longer with the weak drafter and 8% with the strong one (virtual medians).

## A crowd

Seven in ten of `rush-small`'s newcomers have under 512 tokens, so they passed as short, and the crowd's rule never held them. In a crowd, a prompt is now long from 128 tokens on.
By itself that took the crowd's window from 90 to 70 ms on one virtual seed, and from 90 to 76 on another, for 2 and 4% less work.

## Other fleets

Virtual, on seeds 2101 to 2110 of `shoal family`, which took no part in the choices above. Cells are the median and the range, over the same code with the old pace and draft rules. Both sides draft beside a long batch, and the new one still had the longer first hold.

| | Worst window's p99 | p99.9 | Work | Median first token | Long prompts' p99 |
| --- | --- | --- | --- | --- | --- |
| No drafter; `--bursts` at load 0.3 | 0.96 (0.55 to 1.15) | 0.94 (0.68 to 1.23) | 1.00 (0.94 to 1.02) | 1.00 (0.96 to 1.07) | 1.06 (0.96 to 1.27) |
| The weak drafter, on five, at load 0.7 | 0.79 (0.73 to 1.02) | 1.00 (0.67 to 1.10) | 1.01 | 1.02 (0.99 to 1.03) | 1.05 (0.93 to 1.11) |
| The strong one, on the other five | 0.80 (0.41 to 1.10) | 0.90 (0.76 to 1.10) | 1.02 (0.98 to 1.05) | 1.00 (0.98 to 1.05) | 1.11 (0.67 to 1.55) |

On seeds 1011 to 1020, where [scheduling by lead had been up to 1.6 times worse](scheduling-by-lead.md#other-fleets), we ran `be313ba8` against `07857257`, which came before it, at `--cpu 0.8`. Eight of those fleets had helped to choose the pace, and the dispatchers differ too.
The worst window was 0.82 (0.45 to 1.05) with the strong drafter, and 0.80 (0.46 to **1.29**) with bursts and no drafter. Work was 1.01 and 1.00. We did not trace the fleet that is still worse.

## What failed

- **A longer hold for a first token that was long in coming,** by a tenth of its wait. One virtual crowd went from 124 to 70 ms, and we believed it. Three more crowds and ten fleets showed nothing, and long prompts came 7 to 9% later.
- **Counting no moment as over 3 or 10% late,** so that a stall would not move the pace. It hid real spells too: 1.11 and 0.83 against 0.82. A wait of over four passes and a check is left out instead.
- **Leaving out needs that no allowed pace could meet:** 0.92 against 0.83.
- **Raising the pace only while the last second's tokens needed it too, or only slowly:** 0.78 to 0.85 against 0.78.

## The misses

| Aim | Sockets | Why |
| --- | --- | --- |
| `drafted-tenth`: 70 ms and 6,700 tokens | 102 ms and 5,315 | Tokens are made every 76 ms, and the aim needs 58. A layer takes 28 ms with two drafts, of which the engine has under 2. In virtual time the same rules give 65 ms and 6,707 |
| `real-chat-drafted-small`: 47 ms | 83 to 90 ms before, and not run again | Tokens were made every 59 to 64 ms, since prompts fill the fleet until replies take 2.5 times their idle time. In virtual time it now gives 61 ms. With `full_slowdown` at 1.8, a virtual twin went from 59 to 52 ms, for 2% of the work and a fifth more for long prompts |
| `real-chat-small`: long prompts in 6 s | Not run | 5.4 s in one virtual run |
| `rush-small`: 1.35 times the calmest window | 1.97, from 2.5 | In the crowd's first ten seconds a check's p99 goes from 0.46 to 1.5 s, and 3 to 5% of tokens are late. The best fixed pace would have given 1.36. The crowd's rule watches only passes, and should watch checks too. Virtual time does not show this, and gives 1.26 to 1.29 |

**Late tokens are a reply's early ones,** half of them among its first 7 to 35, and slow checks are their largest cause with real chats. Proving young replies' rows first, on quick devices, is what to try next.

## When a coordinator dies

A reply that moved without its KV waited as a new long prompt. It now goes first. One with `logprobs` was made again a token a pass, and the engine did not know that it had begun.
The front now sends what the reader has, and the engine uses that as drafts, 32 a pass. So 58 tokens take at most four passes, and not 58.

In one small run on crowded sockets, the dead leader's own clients paused for 2.4 to 4.3 s. Of that, 2.2 s passed before another front accepted their retries. We infer that it waited for the store, whose primary died too.

## Follow-ups that change their form: not mended

A follow-up can't tell whether the first turn had a hint, so only a hint after the user's words keeps every cache. [Granite heeds a required call far less there](follow-ups.md).
It might pay to move the hint only once a conversation is long, where a second read is dear and the system message far away. That needs measuring on long prompts.
