# The pace and the drafts at 60 layers

**At 60 layers the p99 gap is now about 0.65 of a pass, and a first token is held for 1.3 passes, where it was two.** A p99 of 1.56 s needs a pass of at most 2.4 s. No other rule of the engine that we tried gives a tenth more.

## The problem

At full size a pass takes 2 to 3 s and yields about two tokens. [The p99 gap was 2.5 to 3.1 s](where-the-time-goes.md), which is nearly a whole pass, as if there were no drafts.
The release buffer had been tuned where a pass is a tenth of a second, and an engine releases a thousand tokens a second. Here it releases fifty.

Devices and drafts are emulated in all of these:

- **Full size** is `real-chat-drafted-short.toml` on 60 VMs, one run each. Each run also has that hour's changes to other parts.
- **Virtual** is `benchmarks.engine.scheduler --cpu 0.6`: one real engine and dispatcher. A window has only 1,500 gaps, so its p99 moves by a fifth between like runs.
- **A replay** puts virtual runs' recorded samplings and checks through the real buffer.
- **The model** is `benchmarks.engine.deep_pace`, which we wrote for this. It has many engines with the real buffer and choice of drafts, but a pass's time is only modelled. Unless said, a pass takes 2.15 s and a check 0.85.

We tuned on seeds 1 to 8. The tables have seeds from 9001 on, unless they say otherwise.

## The limit

The fitted drafter guesses three tokens at most. This is what a bar gives, over 600 replies. A lone row takes 32 ms at a layer (derived).

| The bar | Drafts a pass | Tokens a pass | Rows a token | Passes with one token | Mean gap if a draft adds 1.2 ms; 2.7 ms |
| --- | --- | --- | --- | --- | --- |
| None | 3.00 | 2.53 | 1.58 | 21% | 0.85; 0.95 s |
| 0.2 | 2.09 | 2.42 | 1.28 | 23% | 0.86; 0.93 |
| 0.36, on a loaded fleet | 1.74 | 2.33 | 1.18 | 24% | 0.88; 0.95 |
| 0.48, on a full one | 1.53 | 2.25 | 1.13 | 25% | 0.90; 0.96 |
| 0.65 | 1.23 | 2.07 | 1.08 | 30% | 0.97; 1.02 |

So the mean gap is within 3 to 6% of the best that any choice of drafts gives, and the rest would cost 13 to 40% more rows. We left the bars alone.

One reply in twenty gets only 1.78 tokens a pass over a hundred tokens. So a p99 under about 1.25 mean gaps would need a hold of many passes.
**Young replies set it higher still.** Half of all replies have under 80 tokens, so over 1% of gaps are a reply's first. A quarter of passes yield one token, and a young reply has only its first hold to hide those.

## What we changed

Each row of the model leaves one change out, with 30 engines, on two seeds. The old code had the first window at its worst, since the ramp has just ended and most replies are young.

| The model | Worst window's p99, s | A first token's hold, s | Every token's mean hold, s |
| --- | --- | --- | --- |
| 0.4.0's rules | 1.63; 1.65 | 4.3 | 8.2 |
| **All changes** | 1.40; 1.43 | 2.8 | 8.0 |
| With the old hold | 1.55; 1.72 | 4.3 | 8.4 |
| With the mean of 1,024 passes | 1.71; 1.75 | 2.8 | 7.3 |
| Without the margin for failed drafts | 1.74; 1.85 | 2.8 | 7.3 |
| With each engine's own pace | 1.47; 1.53 | 2.8 | 8.0 |

**The gap at which tokens are made follows the last two passes,** or 3 s. It was the mean of 1,024 passes, which is half a minute here. At the ramp's end it read 0.76 s where the truth was 0.95, and the pace's limit was a multiple of that.

**The pace has a margin for drafts that will fail.** [Needs](needed-pace.md#the-pace) tell of a reply's bad luck only after it, and a fresh engine has seen few replies.
So the pace is stretched by at least e^-s, where s is the first hold less a usual check, in passes. That is 40% here, 6% on `drafted-tenth`, and nothing without drafts. It replaces the rule that long passes have no mild limit.

**All engines take the median of their paces.** A quarter of an engine's gaps are at its pace, so the slowest two or three of 60 set the p99. Each estimated its own from about eight late tokens.

Three bugs have their own pages: [new replies counted as poor drafters](bugs/the-pace-took-new-replies-for-poor-drafters.md), [a move emptied the buffer](bugs/a-move-emptied-the-release-buffer.md), and [one slow layer stopped all drafts](bugs/one-slow-layer-stopped-all-drafts.md).

## The first token's hold

A first token waits about 0.9 s for its checks anyway. The replay pools five virtual runs of seed 1, whose pass takes 2.4 s. It had a somewhat smaller margin than today's.

| The model: the hold, s | 1.25 | 1.75 | 2.25 | **2.8** | 3.25 | 4.25 |
| --- | --- | --- | --- | --- | --- | --- |
| Worst window's p99, s | 1.95 | 1.67 | 1.54 | **1.40** | 1.35 | 1.49 |
| Every token's mean hold, s | 5.9 | 6.7 | 7.4 | 8.0 | 8.2 | 8.5 |

| The replay: the hold, s | 2.4 | **2.95** | 3.55 | 4.7 |
| --- | --- | --- | --- | --- |
| Worst window's p99, s | 1.68 | **1.58** | 1.59 | 1.60 to 1.75 |

We took the knee. Beyond it the margin shrinks, and unlucky replies run dry later, at their 15th to 35th token.

**A hold in plain seconds failed.** We first landed one of at most 2.25 s. With a pass of 4.2 s, a reply's second token then comes too late, and the model's p99 was 3.4 to 3.9 s, against 2.75 to 3.3 with a hold of 4.25.
Half a pass for all depths failed too: it cost twelve replays of shallow fleets 9% at p99, to save 0.08 s. So drafts add one and a half short passes, and about 0.7 of a long one.

No draft lengthens a pass that a first token waits for, since that pass is the prompt's. Only the hold counted them.

## Drafts

In the first run at full size, a jammed layer took all drafts away twice, for 25 s each. They now follow the median layer.

| Virtual, 60 layers, seed 9005, 60 s. Before and after all changes of this page | Worst window's p99, s | Median, s | Reply tokens a second | Short prompts' first token, s | Long prompts that never began |
| --- | --- | --- | --- | --- | --- |
| `--link-ms 2 --hop-ms 1.4` | 0.99; **1.16** | 0.80; 0.77 | 4,355; 4,507 | 6.2; 5.0 | 8; 8 of 12 |
| `--link-ms 4.5 --hop-ms 3` | 1.31; **1.38** | 0.96; 0.92 | 3,706; 3,821 | 7.0; 5.5 | 7 of 11; 7 of 12 |
| That with `--starved 6000 25` | 1.67; 1.30 | 0.96; 0.88 | 3,497; 3,739 | 6.5; 5.2 | 8; 9 of 11 |

Nothing was refused. **For one calm engine, the p99 is 6 to 18% longer than before,** which is the price of the shorter hold. That simulator can't show what engines gain by sharing a pace.

## At full size

| Code | p99 in each window, s | Median, s | A layer, ms | Drafts a pass, in the worst and best 12 s | Slowest gaps that follow a move | Short prompts' first token, s |
| --- | --- | --- | --- | --- | --- | --- |
| `3138880d`, before, on crowded hosts | 7.6, 5.5, 4.2, 3.8 | 2.28 | 72 | 0.02; 1.56 | | 21 |
| `4f0c02d2`, with the first bug's fix | 2.9, 2.5, 2.6, 2.1 | 1.47 | 49 | 1.02; 1.55 | 10 to 33% | 11.4 |
| `323f42e5`, with all of them | 1.79, 1.59, 1.59, 1.80 | 1.16 | 42 | 1.53; 1.62 | Under 1% | 6.3 |

Shorter layers and quicker prompts have their part in that. Over a pass, the worst window's p99 went from 1.0 in the second run to 0.71, and the calm ones' to 0.65.
In the last run, 566 of 662 long prompts never began. Its first window's slowest gaps were replies' 6th to 14th. The other windows' p99 is the pace itself, which followed a pass of 2.4 to 2.8 s.

## Other cases

| The model, seed 9001. Before and after | Worst window's p99, s | p99.9, s | The first hold, s |
| --- | --- | --- | --- |
| A pass of 2.9 s | 2.14; 1.94 | 3.21; 3.14 | 5.3; 3.2 |
| The weak drafter | 1.89; 1.65 | 2.56; 2.31 | 3.8; 2.6 |
| No drafter | 2.17; 2.21 | 2.48; 2.39 | 1.25; 1.25 |
| A layer freezes for 2.5 s in each window | 1.91; 1.77 | 2.84; 2.62 | 4.3; 2.8 |

In the last row the later windows are worse than before, 1.77 s against 1.4, since a pace that follows two passes echoes a freeze.

| Sockets on four cores: 16 layers, 50 chats, a pass of 1.2 s. Before and after | p99 in each window, s | p99.9, s | Tokens a second | First token, s |
| --- | --- | --- | --- | --- |
| Seed 9011, on a disturbed host | 1.20, 0.85; **1.51**, 0.80 | 2.25; 1.90 | 76; 78 | 5.0; 4.0 |
| Seed 9012 | 0.75, 0.70; 0.78, 0.67 | 1.17; 0.80 | 86; 90 | 4.5; 4.0 |

No answer was wrong, and nothing was refused. In the first pair the emulator was 80 to 110 ms late at p99, against 6 in the second. The 1.51 came within five seconds, and we take it for that echo.

**Shallow fleets are level.** On twelve fresh fleets of `shoal family`, in virtual time, the worst window's p99 was 1.03 of the old one at the median, and tokens 1.00. Five had the strong drafter, four the weak one, and three none. The margin then faded more slowly.
The range was 0.72 to 3.45. Those runs lie on a cliff: replayed from one record, the two worst fleets gave 29 and 29 ms, and 160 and 158. Fourteen replays gave 0.99 together.
Virtual `real-chat-small` gave 77 and 76 ms, so its p99 still needs a shorter pass. Replayed `drafted-tenth` went from 68 to 71 ms, and its first tokens are no sooner.
Virtual `real-chat-drafted-small` kept its p99 of 51 ms, but its p99.9 went from 60 to 198 in that one pair. A replay gave 71 and 75.

## What failed

These are in the model, on tuning seeds, unless said.

- **More drafts for short leads** (a power of 3 or 4, for 1.6) gained nothing, for 3% more rows. No favour at all cost 3% in the first window. What a dry reply needs is its first draft, and nearly every pass has that.
- **A bar of 0.2 or 0.33 for all** left the mean gap at 1.08 to 1.09 s, against 1.07 (virtual). Lulls in prompts still cut drafts in those runs, which hid a gain of a few percent.
- **A longer hold where the first draft is unsure** gained 1%.
- **Spreading a reply's last tokens until its next pass is due** cut the p99.9 by 9%, and cost the first window 8%.
- **Counting needs only beyond chance,** by two deviations, gained 3 to 4% at one engine's own pace, but cost a small fleet a quarter. The median of engines does the same job.
- **The mean or the median of four or eight passes** hid a freeze, with 1.43 to 1.6 s for 1.9, but cost a ramp 5 to 16%, and the first window is the worst.
- **A smaller buffer for lucky replies** took the mean hold from 7.3 to 5.7 s at the same p99, but their gaps then swung threefold. Spreading the tokens in hand over three passes was smoother, at 6.0 s. That is what to try for the reader's sake.
- **Drafts that ignore the dispatchers' load.** On virtual `drafted-tenth` with `--cpu 1.8`, the p99 was 11 to 15% shorter, but first tokens came half as late again.

## What is left

- **The pass.** The p99 is proportional to it.
- **A bundle for each draft of the shortest leads.** For a fifth of the replies it gained 6 to 8% in the model, for a quarter more bundles. At full size the dispatchers' cores are 0.9 full, so today's rule keeps it off.
- **Quicker checks for young replies.** Each 0.5 s would be worth as much as 0.5 s of hold, which is 6 to 9%.
- **The p99.9 is still a whole pass,** and a crowd still slows checks faster than buffers grow. Both tests in `tests/open/test_gaps.py` still fail.
