# 0.4.1 at full size

**The median gap fell from 1.61 and 1.85 s under 0.4.0 to 1.06 and 1.18, in two pairs. The p99 gap met its aim of 1.56 s once, and was 1.8 to 3.6 s in four other late runs. Work fell by 34 and 13%, so more long prompts wait.**
The hosts of these VMs withheld more CPU as the runs went on, and one starved layer sets the p99. So the final code has no run on calm machines.

## The questions

One machine of 32 cores holds four of the main job's 60 layers, and a layer with its devices takes about 4.5 cores. So these need 60 machines of 8.

1. Where does the time go after 0.4.1's fixes, by accounts that weigh each dispatcher by its replies?
2. What do carriers cost there? Nobody had run without them at this size.
3. What do the changes for speed gain over 0.4.0, in turns on the same machines?
4. What does a coordinator's power cut at the peak cost then?

## Method

It is [that of the last tables](where-the-time-goes.md#method), with the same limits: `real-chat-drafted-short.toml` on 60 shared VMs, each with one coordinator and one layer's devices. Devices and drafts are emulated, and rows have a toy's width.
Two things changed in the bench, for both releases.

- **The accounts** weigh each dispatcher by the replies that it answered. A standby's slow frames had been counted as replies' time. Where one dispatcher is seconds behind, the split still fails, and the report leaves the devices' part out.
- **The drafter's oracle** reads a shared system prompt once. It had been nearly a core's work in the ramp, so some young replies had no drafts. The first two runs below lack this.

## Before and after

*Before* is `3138880d`, which has 0.4.1's fixes and no work on speed. *After* is `12009016`, **the best run, on a seed that we tuned on.** They had different VMs. No promise broke in 194,102 and 458,233 tokens.

| | Before | After | The limit | After, over the limit |
| --- | --- | --- | --- | --- |
| p99 gap in the worst 30 s | 7.60 s | 1.53 s | 0.78 | 2.0 |
| Median gap | 2.28 s | 0.99 s | 0.53 to 0.69 | 1.4 to 1.9 |
| Work a second | 8,448 | 8,051 | 17,540 to 23,800 | 0.34 to 0.46 |
| Of it, replies' tokens | 1,485 | 3,198 | | |
| A reply's bundle at one layer, ms | 72.2 | 36.9 | 19.4 | 1.9 |
| At the devices | 33.6 | 18.9 | [About 14](bundles-at-devices.md) | |
| On the way to them | 15.1 | 3.2 | | |
| In the dispatcher | 10.9 | 8.6 | | |
| On the way to it | 9.5 | 4.8 | | |
| In the engine; the emulator's lag | 0.8; 2.3 | 0.5; 0.9 | | |

Each cell below is when half, 90% and the last had finished, or for requests the slowest 1%. A prompt that never began counts until the run's end.

| Seconds | Before | After | Why the last were last |
| --- | --- | --- | --- |
| A coordinator reaches the store | 10; 11; 11 | 13; 13; 13 | |
| It has the model | 84; 93; 109 | 80; 86; 111 | Not traced in these runs |
| A device has all its slices | 171; 197; 203 | 138; 158; 164 | They wait their turn at the market |
| Admission | 9; 112; 143 | 0; 93; 155 | Prompts ask for more than the dispatchers carry |
| Prefill, with the first token's hold | 14; 28; 58 | 6; 34; 76 | More work: long prompts are paced |
| First token, up to 64 new tokens | 21; 46; 77 | 5.8; 17.5; 25 | Only some may [go as replies](prompts-in-a-deep-model.md) |
| First token, from 1,000 | 130; 150; 168 | 134; 160; 173 | They wait for admission |
| A gap | 2.28; 4.11; 5.70 | 0.99; 1.33; 1.49 | Before, one jammed layer had turned all drafts off. After, we did not sort them |

| The median machine's cores | Own code | The oracle | Kernel, mostly sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 32% | 5% | 20% | 0.3% | 10% | 32% |
| After | 30% | 3% | 18% | 0.3% | 6% | 39% |

| Cores, of 480: busy; waiting for a core | Before | After | The busiest process after |
| --- | --- | --- | --- |
| Dispatchers | 43; 27 | 62; 11 | 1.03, with its thread |
| Their carriers | 39; 69 | None | |
| Engines | 24; 13 | 26; 7 | 0.56 |
| The bench: devices and oracles | 85; 34 | 93; 17 | 0.60 |
| The VMs' tunnels, and the kernel's threads | 71; 33 | 63; 27 | 0.56 |

**Before, the machines waited. Now each primary's one core is 0.9 full,** while its standby's is idle and the uplinks are 37% full.

## Every run

A, B and C are three sets of VMs, and each ran in this order. B's cores were slower. We replaced two starved VMs after B's first run, and two before C's last. In a run marked †, the fleet was not yet placed when the ramp began.

| VMs, code, seed | Gap, s: median; p99; p99.9 | Reply tokens/s | Work/s | Short prompts' first token, s: median; p99 | Long prompts that never began | 429s | A layer, ms | A bundle at a dispatcher, ms: the median one; the slowest | Memory, GB | CPU withheld, %: the median VM; the worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A: `3138880d`, before; 88001 | 2.28; 7.60; 7.96 | 1,485 | 8,448 | 21.2; 77 | 386 of 582 | 0 | 72 | 47; 484 | 115 | 10; 50 |
| A: `4f0c02d2`; 88001 | 1.47; 2.94; 3.84 | 2,435 | 8,672 | 11.4; 20 | 488 of 663 | 0 | 49 | 33; 621 | 71 | 8; 42 |
| B: `60f187a5`; 88001 † | 1.34; 3.76; 6.44 | 743 | 1,341 | 120.8; 161 | 566 of 568 | 169 | 53 | 20; 1,423 | 51 | 3; 64 |
| B: `323f42e5`; 88001 | 1.16; 1.80; 2.85 | 2,817 | 7,799 | 6.3; 32 | 566 of 662 | 0 | 42 | 27; 160 | 70 | 3; 17 |
| C: `12009016`; 88001 | 0.99; 1.53; 2.54 | 3,198 | 8,051 | 5.8; 25 | 588 of 679 | 5 | 37 | 26; 214 | 71 | 6; 44 |
| C: the same with `carriers=2` | 1.17; 2.43; 3.08 | 2,945 | 10,147 | 6.9; 16 | 480 of 689 | 0 | 44 | 35; 250 | 95 | 4; 42 |
| C: **0.4.0;** 88011 | 1.61; 2.68; 3.75 | 2,285 | 11,033 | 13.0; 16 | 364 of 647 | 0 | 55 | 43; 178 | 119 | 4; 53 |
| C: `234ae283`; 88011 | 1.06; 3.17; 4.64 | 2,764 | 7,297 | 6.6; 23 | 558 of 650 | 0 | 43 | 22; 1,820 | 69 | 4; 49 |
| C: **0.4.0;** 88012 † | 1.85; 3.24; 4.32 | 1,944 | 7,316 | 12.8; 33 | 469 of 601 | 12 | 54 | 40; 508 | 109 | 9; 58 |
| C: `6f68052a`; 88012 | 1.18; 2.55; 3.74 | 2,199 | 6,367 | 30.1; 104 | 545 of 585 | 0 | 44 | 21; 1,099 | 65 | 6; 60 |
| C: `ef5b18cc`; 88013 † | 1.71; 3.62; 5.47 | 1,261 | 4,046 | 51.8; 148 | 549 of 578 | 57 | 64 | 31; 1,294 | 58 | 18; 64 |

No answer was wrong in any run. In `60f187a5`'s, [38 devices had not settled their credit](bugs/a-dispatchers-long-turns-fed-themselves.md) when the bench stopped waiting, which it counts as a broken promise. No acknowledged credit was missing.

We ran two pairs with 0.4.0 and not three, and the new side's code changed between them.

## What each change gave

The runs differ by several changes, so few of these gains are alone.

| Change | What the runs show | Its page |
| --- | --- | --- |
| No carriers for narrow rows | On the same VMs and code, in one pair: a layer 44 to 37 ms, the p99 gap 2.43 to 1.53 s, memory 95 to 71 GB, **and work 10,147 to 8,051** | [A lone dispatcher](a-lone-dispatcher.md) |
| Early sums, and a bundle's own calls | 27 to 29 ms at the devices, to 19 | [Bundles at devices](bundles-at-devices.md) |
| Drafts follow the median layer, and the pace has a margin | In the worst 12 s, 0.02 drafts a pass became over 1.5 | [The pace](pace-at-depth.md) |
| Small prompts go as replies, with a shorter hold | First tokens from 11 to 13 s, to about 6, while no layer is starved | [Prompts](prompts-in-a-deep-model.md) |
| Routes follow replies' times | 12,654 avoidances became about 60 | [Routes](routes-by-time.md) |
| Fewer keep-alives | An idle machine's packets fell from 8,050 a second to 4,300 | [Keep-alives](keep-alives.md) |

**We kept the lone dispatcher,** since the main job is judged by its gap, and it gives readers more tokens. It costs a fifth of the work, which long prompts pay, so the best gap above is partly bought with their wait. `carriers = 2` makes the other trade. Rows of the real width have carriers as before.

## A power cut at the peak

**This run missed the peak, so the question is still open.** It was `ef5b18cc` with seed 88014, last on C, where the median VM lost 18% of its CPU. The model took 182 s to reach the last coordinator, so three quarters of the devices were never placed.
The fleet did only 1,764 of work a second, before the cut and after. It refused 760 requests, and short prompts waited 124 s.

At 30 s, the first coordinator's VM was cut off and lost its unsynced writes. It had a member of the store, no devices, and not the leader. It came back 31 s later. **No promise broke in 105,917 tokens.**

| | |
| --- | --- |
| The p99 gap in each 30 s | 2.39, 2.13, 2.10 and 1.96 s |
| Others' gaps after the cut: p99; the longest | 2.09 s; 18.6 s, which is not traced |
| Its own streams paused for at most | 8.0 s |
| No request was accepted for | 6.2 s |

## Wrong guesses

- **That the gap was mostly hops.** The worst windows came from rules that let one layer of 60 speak for all: for drafts, for prompts and for routes. One of those, the rule for thin links, was new in this release.
- **That a limit of 32 rows at once was safe.** It [made a full dispatcher's replies wait for seconds](bugs/a-full-core-placed-too-few-replies.md) in `234ae283`'s run.
- **That quicker growth of long prompts would win back 1,000 to 2,000 of work.** No later run shows that. It may also push a starved layer over sooner.
- We shortened the wait before the ramp to 205 to 220 s, and three late runs were not placed by then. Nor was one on slower cores after 235 s. Starved VMs need 300.

## What stands in the way

| | The measurement | What to try |
| --- | --- | --- |
| **A layer whose primary and standby are both starved** | They are neighbours, and so were starved VMs. In three runs, two that lost 45 to 64% of their CPU took 0.6 to 1.4 s a bundle, against 20 to 31 ms elsewhere. Short prompts then waited 30 s, and 52 and 121 s in the two whose fleets were not placed either. Those VMs also emulate that layer's devices, as no real coordinator would | Move a layer to a third dispatcher. Keep rows whole when all devices seem slow: one such dispatcher made up to 20 calls a bundle |
| **The primary's one core** | 0.9 full at about 9,000 rows and 8,500 frames a second, with a flat profile | Let the idle standby take prompts, which needs shared bookings. Or send and take calls in C |
| **These VMs** | The tunnel adds about 8 ms to a layer, or 0.5 s to a pass. The worst VM of a run lost 17 to 64% of its CPU | Machines with cores of their own |
| **The drafter** | A pass yields about 2.3 tokens, [within 3 to 6% of its limit](pace-at-depth.md). The p99 gap is about two thirds of a pass | Only a shorter pass |

**The last three runs don't show whether the code after `12009016` is worse, or only its machines.** Run those two in turns on calm VMs first. Nothing here has rows of the real width, or only eight servers.
