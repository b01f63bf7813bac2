# What held compact proofs back

[Compact proofs](compact-proofs.md) gave a whole cluster 1.18 times the work, where a simulation had promised 1.6, and nothing seemed full.
We found two throttles and mended them. Behind them, the standby dispatcher's core is the limit.

A larger change makes that core do more, and chooses between exact and compact proofs for each device. **It is not in the product.** It is [a patch](proofs-by-device.patch), and [what it lacks](#why-it-stays-out) is below.

## The method

`python -m benchmarks.engine.scheduler scenarios/real-chat-small.toml --split` plays a split cell in virtual time. We cut it to a ramp of 15 s and 20 timed seconds, without the outage, and stubbed the arithmetic for speed.
Unless a line says otherwise, the primary's costs were 0.85 of 0.2.1's and the standby's 1.2, which gave about the work and the loads of real runs. Each figure is one run.
Its one engine stands for four that act alike, so it overstates bursts.

## The two throttles

**The limit on tokens in flight.** A prompt's tokens are in flight until the slowest of its checks is in. The [budget](one-budget.md) allowed 10 units for that, or 0.4 s, and it takes over a second.
So long prompts could not spend their pace, and the load settled near 0.8 under a ceiling of 1.15. We had blamed the ceiling. The allowance is now the rule `check_units`.

| Units; seeds 12004 to 12007 | Work, tokens/s | Long prompts' first token, p99 s | Short ones', median s | p99 gap, ms |
| --- | --- | --- | --- | --- |
| 10 | 14,450; 14,157; 15,490; 15,550 | 12.0; 14.3; 11.8; 11.3 | 1.14; 1.31; 1.28; 1.21 | 55; 72; 55; 52 |
| **25** | 16,222; 16,321; 15,752; 15,425 | 9.9; 12.3; 10.8; 10.3 | 1.26; 1.28; 1.45; 1.39 | 57; 59; 111; 85 |
| 45, two seeds | 13,748; 16,887 | 10.0; 11.3 | 1.48; 1.36 | 237; 71 |

This is a trade. With 25 there is 7% more work and long prompts wait 12% less, but short prompts wait 9% longer and two p99 gaps grew. With both dispatchers' costs at 0.8, an allowance of 40 gave 24% more work.
Since then, laptops are no longer kept for sums that GPUs can carry. With that, the same seeds did 15,548 to 16,506, at p99 gaps of 57 to 106 ms.
The chosen value has not been timed by itself on real sockets.

**A full dispatcher seemed silent.** It reported after every eighth chore, and on a full core eight chores took over 0.4 s. Engines then sent all its jobs to the cell's other dispatcher as well, which overran that one too.
It now also reports by the clock. On seed 12002, a form of that with a slightly earlier report took the work from 13,838 to 15,062, and the p99 gap from 106 to 56 ms. In virtual time a standby is still found silent now and then.

## The patch

Every call costs the standby about the same, so the patch saves calls. These are on seed 12002, at a stage at which all its parts together did about 18,000 tokens a second at 53 kB a row.

| Part | Without it: work | kB a row |
| --- | --- | --- |
| A short queue of prompt rows waits for the large holders, and does not spill to phones at eight sums a row | 16,487 | 64.3 |
| Laptops keep proving while a few rows wait | 15,963 | 60.2 |
| A holder that can do 128 proofs in a usual batch's time gets them. That delays first tokens by 0.2 s | 16,725 | 58.0 |

These were tried at that stage, and left out.

| Try | Outcome |
| --- | --- |
| Phones skip the front of each queue, so that laptops prove replies' rows | First tokens were no earlier, and the scans took twice the time |
| Prompts' overdue proofs are hedged at once, as replies' are | First tokens' p99 fell by 0.1 s, but up to three times as many pieces were hedged |
| The standby's queue counts for 0.3 in the load | More work with cheap dispatchers. With costly ones, and before reports went by the clock, splits ended and the gap doubled |
| `kept_for_sums` at 1.5 | Far GPUs filled with proofs, and `fifth`'s short prompts took 0.70 s to read in place of 0.49 |
| `kept_for_replies` at 1 | Under a standing queue, the p99 gap went from 0.20 s to between 0.38 and 0.56 |
| A device's first slack at 0.3, not 0.5 | First tokens came 0.05 to 0.09 s earlier. It looks right, but it was not tried under faults |

### On real sockets

An earlier form of the patch, with 45 units and reports by the clock, alternated with 0.2.1 on 32 cores. Both had the same emulator, except that 0.2.1's did not pin its processes, which costs about 0.5 ms a layer.
The scenario ran for 30 s without its outage. No answer was wrong, and no credit was lost or doubled. Every run missed some limit of the scenario. Cells are 0.2.1, then the patch.

| Seed | Work, tokens/s | Long prompts' first token, p99 s | Short ones', median s | p99 gap, ms | Busiest dispatcher | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 12401 | 7,646; 13,771 | 31.6; 7.4 | 1.14; 1.41 | 112; 105 | 0.92; 0.89 | 63; 97 |
| 12402 | 9,011; 14,944 | 25.9; 9.7 | 1.20; 1.32 | 100; 74 | 0.97; 0.99 | 18; 26 |
| 12403 | 8,708; 12,283 | 27.6; 14.7 | 1.19; 1.30 | 113; 82 | 0.95; 0.97 | 39; 118 |

By the medians that is 1.58 times the work, against an aim of 1.7. Long prompts wait 0.35 as long, against 0.4. Short ones wait 11% longer, against 5%.

**The limit is a dispatcher's core.** Uplinks were about half full, engines at 0.7 of a core and emulators at 0.6. A row cost the two dispatchers 123 to 140 µs.
[The last profile](compact-proofs.md#why-they-are-the-default) is flat, and ours on four cores was too starved to add to it. Sessions also wait for their replies, so each millisecond of a layer costs work.

A short prompt's first token waits for the slowest checks. Those are a phone's 64 proofs, which take about 0.6 s, and the hedge when one is late. Fewer calls and earlier first tokens thus pull against each other.

### Compact only where it is quicker

In the patch, each device has one estimate for exact proofs and one for compact ones, which includes proving. Each kind is timed once. After that, a call is compact if that promises to be 1.25 times as quick.
The compact estimate fades with each exact answer, so it is tried again. In a test, a device whose proving turned slow got about one compact call in 25, and all again once it recovered.

- At first a late compact answer was blamed on distance and experts too. The round trip's estimate then grew from 12 to 83 ms. Now only the compact estimate takes that blame.
- Timing exact proofs again at every power of two cost one overloaded fleet a tenth of its work, and helped slow processors no more.

The patch adds `scenarios/speed/slow-processors.toml`. This is `benchmarks.dispatch.one_layer` on it, for 30 s with seed 12031:

| | Work over the bound | Median check, s |
| --- | --- | --- |
| The product | 0.050 | 0.75 |
| The product, with `compact_proofs = false` | 0.055 | 0.36 |
| The patch | 0.054 | 0.95 |
| The patch, never compact | 0.057 | 0.58 |

So it recovers most of the lost work, but not the checks' time. A dispatcher can't tell a slow processor from a thin uplink by one answer, and takes part of the computing for sending.
A worker knows when calls wait for its processor, and a nonce is only an offer. Letting it answer exactly then is the next thing to try.

Nor would the patch help where many workers share one starved core, as in the runs that first showed the loss. There a compact proof is still the quicker for each device alone.

### Why it stays out

- Two seeded tests of the promises fail under it, because they no longer see the caught lie that they require: `test_a_lie_in_one_sum_of_a_bundle…` and `test_so_they_do_with_drafts_and_with_two_versions`. No wrong reply showed. We did not trace why.
- At the toy's width a compact proof is never the quicker, so the black-box check might meet too few of them. It was not run, nor were most other tests.
- It loosens one test, which required every call for 16 proofs to be compact.

## A row on real sockets

`benchmarks.dispatch.row_bytes --compact --seconds 10` ran on four cores of a busy machine. The product sent 53.6, 59.5 and 53.7 kB a row on seeds 12501 to 12503, at 1,147, 917 and 1,107 rows a second.
The aim is 55 kB. Later, at a load of about 70, the patch sent 92.9 kB on seed 12502, at 376 rows a second. Exact proofs then did 518.
So on a crowded machine it gave up compact proofs, and one run showed no gain from that.

Its devices compute each new share of a row once, at real width. On starved cores that can outlast the warm-up: beside six busy loops on each of their cores, exact and compact proofs both fell below 10 rows a second.
