# Why real chats' p99 gap grew after 0.3.1

## The problem

On `real-chat-small`, the p99 gap had gone from 76 ms under 0.3.1 to 115. We blamed [the looser limit on prompt tokens in flight](scheduling-by-lead.md#what-we-kept). **That guess was wrong.**

**Sockets** below means a 32-core machine with emulated devices, seed 64001, a ramp of 20 s and 30 s without the outage, one run each, and no broken promise. **Virtual** is `benchmarks.engine.scheduler`, one run each.
**One layer** is its dispatcher alone, at fixed rates of replies and prompts. A **replay** is `benchmarks.engine.replayed_pace`, which puts a run's recorded samplings and checks through the real release buffer.

## The accounts

Times are in ms, but for long prompts' first token, which is the p99 in seconds. *Best* is the p99 with the best fixed pace, in hindsight.

| `real-chat-small`, sockets | Reply tokens a second | Work | A layer | Made every | Checks: median; p99 | Gap: median; p99; p99.9 | Best | Long prompts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 3,579 | 13,872 | 15.0 | | | 66; **76**; 269 | | 16.7 |
| `13e6a516` | 3,173 | 13,099 | 18.2 | 73 | 683; 1,292 | 80; **115**; 134 | 82 | 9.2 |
| That with 0.3.1's limit in flight | 3,254 | 13,536 | 17.7 | 72 | 733; 1,528 | 77; 95; 350 | 83 | 9.3 |
| That with `full_slowdown` at 1.7 | 3,226 | 14,451 | 18.2 | 73 | 807; 1,416 | 80; 107; 220 | 83 | 8.6 |
| At 1.35, and a third of the floor for a lasting queue | 3,211 | 12,146 | 17.5 | 71 | 547; 1,061 | 73; 82; 165 | 75 | 12.6 |
| The first two changes below, ceilings of 0.7 and 0.8, and near holders kept | 3,222 | 14,141 | 18.6 | 75 | 694; 1,201 | 79; **85**; 202 | 81 | 7.0 |

Of the 39 ms that were lost, 13 are the pass, which is 3 ms longer at each layer whatever prompts do. The rest was the pace: **89% of the slowest gaps were the buffer's own choice.**
Checks took longer than a first token is held, so young replies were late, and the pace went to its limit of 1.6 times for all of them. The limit in flight changed neither passes nor checks, so its 95 ms is the pace's luck.

## What we changed

**A short queue no longer counts as a long wait.** Long prompts' ceiling was meant to rise as they wait. It rose with the time for which *some* prompt had been held, and a paced prompt is always held.
So it stood at 1.15 while no prompt waited 4 s. Prompts came in lumps at over the fleet's capacity, with lulls between, and the floor for a lasting queue overrode `full_slowdown`. It now follows the wait that engines already report.

**A prover queues one call, and not half a second.** [Strain](strained-batches.md) and [fullness](compact-proofs.md) each triple a batch of proofs, and they multiplied. A device counted as free until it had half of that queued, though a call holds only 64 proofs.
Virtual time had never shown it, since its dispatcher had no clock for its own core, and so was never strained by that. It has one now, so earlier virtual figures are not comparable.

| Virtual `real-chat-small`, `--cpu 0.6`. Each row adds to the last | Work | Made every | Median; p99 | Long prompts |
| --- | --- | --- | --- | --- |
| `13e6a516` | 17,761 | 69 | 78; 97 | 5.5 |
| The wait, and not the queue's age | 17,273 | 65 | 71; 85 | 5.8 |
| One call in a prover's queue | 16,890 | 66 | 72; 75 | 6.1 |
| Ceilings of 0.7 and 0.8, at 0 and 10 s | 13,604 | 65 | 68; 72 | 12.2 |

| One strained layer: a reply's check, median; p99 | 12,000 prompt rows a second | Saturated | Prompt rows carried then |
| --- | --- | --- | --- |
| Before | 942; 1,223 | 1,026; 1,294 | 16,160 |
| **A queue of one call** | 560; 854 | 636; 962 | 16,267 |
| Of half a call | 563; 975 | 544; 885 | 15,221 |
| Strain and fullness don't multiply | 559; 997 | 550; 1,058 | 16,245 |

Our first form starved proofs on fleets of GPUs alone, whose call is shorter than the queue that prompts may make: checks took up to 5.4 s. The second cost such a fleet 3 to 8% of its work, since its batches got too small to be compact.
So a queue is now cut only beyond 0.2 s and half a usual batch. That fleet then does 0.98 to 1.04 of its old work, and the first column is 622; 940.

**A much slower pace needs more evidence.** A pace is itself a gap, so one that is taken by 1% of tokens sets the p99. It now stretches by up to 15% to keep one token in 200 on time, and further only to keep the late ones under 0.9%.

| Replays: the worst window's p99 | Sockets: plain | With drafts | A crowd | Virtual fleets, over the first row |
| --- | --- | --- | --- | --- |
| 0.5% late, up to 60% | 82 | 68 | 92 | 1.00 |
| 0.7% late | 82 | 59 | 81 | 1.06 |
| 0.5% up to 25%, and no further | 83 | 63 | 82 | |
| 0.5% up to 20%, and then 0.9% | 83 | 60 | 80 | 1.00 to 1.03 |
| 0.5% up to 12%, and then 0.9% | 83 | 56 | 76 | 1.07 to 1.08 |
| Also 0.05% up to 8 or 10%, for the p99.9 | 85 | 60 | 80 | 0.99 |
| A memory of 10 or 15 s | 86 | 70 | 99 | 1.01 |
| A first hold of up to 1.25 s, and not 1 | | | | 0.89 |
| Up to 1.5 s | 82 | 54 | 92 | 0.86 |

Sockets and virtual fleets disagree, so we took 15%, which lies between the two rows and was not itself replayed. The virtual column has 11 to 18 runs, mostly of the family.
The row for the p99.9 cut that by 9 to 23% on sockets, for 2 to 4% of the p99 where nothing else is amiss. The p99 comes first, so we left it out.

At 60 layers the mild limit failed. The pace remembers only some twenty passes there, and lagged behind a rising load: two virtual replays with drafts gave 1.25 and 1.40 s, where the old rule gave 0.86 and 1.38.
So the limit fades as a pass grows from 0.5 to 1 s, and deep models keep the old rule. No run at full size tried the mild limit by itself.

**A first token may be held for 1.25 s.** On slow fleets checks take 1 to 2 s, and the pace stood at its limit on four of six fresh ones at load 0.9.
A hold of 1.5 s is better still, and halves the p99.9 on sockets. But it made first tokens 12 to 15% later there, and up to 27% on those fleets, where 1.25 s costs 6 to 16%.

**Long prompts' ceilings are 0.7 and 0.8,** at waits of 0 and 7 s, where they were 0.8 and 0.9. This is a true trade, since in a closed loop a chat that does not wait for its prompt is one more that reads.
The curve on virtual `real-chat-small`, at `--cpu 0.5` and without strain:

| Long prompts' first token, s | 3.8 | 5.1 | 7.1 | 8.8 | 13.0 | 23.5 |
| --- | --- | --- | --- | --- | --- | --- |
| p99 gap, ms | 83 | 72 | 69 | 68 | 65 | 62 |
| Work | 17,756 | 16,996 | 15,675 | 15,096 | 13,464 | 11,036 |

On sockets it matters most with drafts. The runs had the 0.8 at 10 s and the 1.15 at 30 s, and their waits were 2 and 8 s.

| `real-chat-drafted-small`, sockets | Reply tokens a second | Work | Made every | Median; p99; p99.9 | Long prompts |
| --- | --- | --- | --- | --- | --- |
| `13e6a516` | 3,673 | 13,440 | 56 | 64; 87; 314 | 11.8 |
| That with `full_slowdown` at 1.7, and a third of the floor | 4,054 | 12,839 | 47 | 53; 66; 159 | 16.3 |
| **The new ceilings,** with the old pace and hold | 4,043 | 13,721 | 49 | 52; 68; 193 | 13.8 |

## Other fleets

Virtual, on seeds 1011 to 1020 of `shoal family` with `--bursts` at load 0.3, over `07857257`, which came before scheduling by lead. Replays of seven had helped to choose the pace. The dispatchers differ too.

| | Worst window's p99 | Work | Long prompts' p99 |
| --- | --- | --- | --- |
| Median (range) | 0.86 (0.34 to 1.09) | 1.00 (0.90 to 1.04) | 1.18 (1.09 to 1.51) |

So [the fleet that was 1.29 times worse](needed-pace.md#other-fleets) no longer is, and documents pay for it.

## What failed

- **Fewer drafts where a full fleet slows replies** ([the patch](fewer-drafts.patch)). With 40,000 devices on 60 VMs, a layer took 53 ms against 0.3.1's 35, and we blamed its drafts.
  Allowing 1.1 a pass, and not 4.3, left it at 47 ms. The p99 gap went from 2.7 to 3.3 s, with 13% fewer tokens, though that run also had the changes above and the mild limit. In virtual time the patch alone cost 17% of the tokens.
- **Replies' proofs in batches that don't grow.** On three fleets it cut checks' p99 by 28 to 40%, but cost 6 to 12% of the capacity, as much as no growth at all. [The patch](replies-proofs.patch), on `a6c7e819`, has it as `reply_batches=2`.
- **No prompts for holders that serve replies, or more such holders.** Virtual p99 gaps were 87 and 86 ms, against 83.
- **Letting laptops prove while prompts wait for GPUs.** Checks took no less.

## What is left

The changes did not run together on sockets when we chose them. [The figures of 0.4.0](figures-of-0.4.0.md) has any later runs.

- **The pass.** On `real-chat-small` a layer takes 18.6 ms against 0.3.1's 15.0, and the p99 is now only 1.1 times the gap at which tokens are made. So no rule of the engine can reach 0.3.1's 76 ms there.
- **Full size.** The engine's idle time is inflated there, so a layer of five times the idle one reads as a slowdown of 2.25. The devices' backlog is the worst of 60 layers', and so the load jumps between 0.6 and 1.7. We changed neither.
- **A strained dispatcher keeps prompts' rows whole** while the GPUs could carry what the layer *has been* carrying. In virtual time at 60 layers, with drafts, a backlog then stood for a minute on a fleet that was 64% booked. That cause is an inference.
- **A crowd.** On `rush-small`, with the old ceilings and pace, the windows were 59 and 98 ms and long prompts took 22 s. The windows were 57 and 76 to 80 in replays of the new pace. In the crowd's first five seconds checks go from 0.5 to 1.1 s at p99, as the dispatcher's batches lengthen, and 4.6% of tokens are late.
  A buffer grows by a twenty-fifth of the time, so it can't follow. Lengthening batches over some seconds is what to try, though it would relieve an overloaded dispatcher later.
- **The p99.9 with drafts.** A late token waits for a whole pass. 0.3.1 stretched every drafted reply by 12%, so hardly any was late on a steady fleet. We chose the p99, as above.
