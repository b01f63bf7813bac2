# The first token and the release buffer

## A freeze became the pace

After all devices froze for 12 s, a new chat's first token was held for 11 s on an idle fleet. The buffer's guards against a fault were medians, but a freeze
holds up every chat at once, so the medians were the freeze. The memory was counted in strides, so it could then last for minutes. The delay's hard limit had gone when
drafts came. Now a stride counts for at most four usual ones, and the limits are back.

The black-box check had failed `recovers` on seed 405. That run's options were not kept. Its clients have 15 s, so such a hold could explain it, but we did not
reproduce the failure itself. This command has the same seed and a freeze of 12 s, and passes:

```sh
python -m checks local --seed 405 --seconds 240 --lease-s 11 --out /tmp/check-405
```

## Where a first token's time went

We recorded when each token was sampled, checked and released. Medians for prompts of up to 64 tokens, in seconds, one run each:

| | Stride | Reading | Check | Buffer |
| --- | --- | --- | --- | --- |
| `e50028a`; 12 layers with a fifth of `fifth.toml`'s devices and chats | 0.19 | 0.77 | 0.69 | 0.45 |
| The same with the new dispatcher and buffer | 0.19 | 1.01 | 0.26 | 0.27 |
| That, with short prompts sent as replies | 0.21 | 0.46 | 0.35 | 0.21 |
| 3 layers, each with `fifth.toml`'s devices and load | 0.050 | 0.15 | 0.25 | 0.23 |
| That, with short prompts sent as replies | 0.054 | 0.08 | 0.21 | 0.28 |

Sending a short prompt as a reply costs every other chat 8 to 11% of its gap, so it stays a prompt.

## Filling the buffer during the reply

Replaying the first record under other rules:

| The first token is held for | p99 gap | First token |
| --- | --- | --- |
| The whole buffer | 0.204 | 2.09 |
| 99% of checks | 0.204 | 1.90 |
| 95% | 0.204 | 1.66 |
| 75% | 0.276 | 1.55 |
| Nothing | 0.357 | 1.48 |
| 1 s, and so is every later one | 0.229 | 1.77 |

So the first release's limit of 1 s applies to the first token alone. We took 95%, and that was wrong: with 4 layers a stride is too short to fill the buffer in time.
Over five records, 98% cost up to a tenth of the p99 gap against **99.5%**, and saved 0.06 s. What is saved in the end is the five deviations of a stride.

With emulated drafts at 0.7, in `benchmarks/engine/chains.py` on three seeds, holding the first token for 1.5 strides in place of the whole buffer took it from
4.3 to 3.4 s, and the p99 gap from 0.63-0.66 to 0.64-0.67 s.

## It is not why first tokens came later

On `fifth.toml`, first tokens came [0.4 s later than in 0.2.1](a-layers-time.md#all-together), and we suspected the hold. In `benchmarks/engine/scheduler.py`, for 30 s on seed 11001 with `--cpu 0.75`:

| The first token is held for | 99.5% of checks | 97% | 90% | 75% |
| --- | --- | --- | --- | --- |
| Its median, s | 0.91 | 0.88 | 0.88 | 0.85 |
| Its p99, s | 1.30 | 1.33 | 1.30 | 1.33 |
| p99 gap, ms | 190 | 190 | 190 | 194 |

A first token waits for the slowest of its whole prompt's proofs anyway. So the hold stays, and we put the delay down to [a busy dispatcher's longer batches](strained-batches.md).

## When checks slow down

With the window holding strides to 1.2 times their calm length, a burst of long prompts still took the p99 gap from 0.16 to 0.39 s. Checks had gone from 0.2 to 0.6 s,
and the buffer could grow by only 4% of a stride a token. The same record, replayed:

| | Calm | In the burst |
| --- | --- | --- |
| No more stretch | 0.158 | 0.378 |
| Gaps of 1.2 strides whenever the buffer is short | 0.183 | 0.281 |
| Stretch that grows while over 1% of gaps are late | 0.166 | 0.236 |
| **The same, fading over 10 s, and with 99.5%** | 0.164 | 0.248 |

Without fading, the stretch from a run's ramp lasted into its first window, and cost one fleet 22%. With it, that is 10%.

## Why the p99 gap is up to 1.4 times the median

On a steady fleet it is not. In virtual time the ratio is 1.07. With six of `fifth.toml`'s layers on a quiet machine it was 1.13 to 1.20, in four runs, and fronts and clients added only 2 to 4 ms of that.

The rest comes with slow spells, in which every pass or check takes longer for a few seconds. The buffer runs dry, over 1% of tokens are late, and the stretch grows toward its limit of 0.4.
It then stays for some ten seconds after the spell. On the quiet machine, 70 to 94% of the longest hundredth of gaps were the buffer's own choice. On a crowded one, where a pass swung between 103 and 196 ms, most were late tokens.

We recorded when each token was sampled and checked, and replayed that through the real buffer under other rules. With today's rules, the replay is within 5% of the run.
Cells are the p99, the p99.9 and the median, in ms. The crowded runs had an eighth of the fleet, on two cores.

| | Quiet | Quiet, with drafts | Crowded | Crowded, with real chats |
| --- | --- | --- | --- | --- |
| **As it is** | 118, 135, 106 | 112, 118, 101 | 244, 312, 125 | 330, 406, 135 |
| No stretch | 109, 233, 105 | 110, 231, 99 | 294, 369, 125 | 344, 422, 134 |
| A buffer four times as deep | 118, 133, 107 | 112, 116, 102 | 237, 279, 133 | 286, 373, 139 |
| A late token waits two more passes, to refill the buffer | 109, 379, 105 | 109, 391, 99 | 532, 607, 124 | 624, 772, 132 |
| The pace quickens only over 7 s | 118, 133, 108 | 116, 124, 104 | 252, 294, 134 | 326, 403, 135 |

We expected the stretch to be the fault. Without it a quiet run's p99 is up to 8% shorter, but one token in a thousand waits twice as long, and crowded runs are worse. Refilling only hides stalls beyond the 99th percentile.
The deeper buffer gains nothing on a quiet machine, and keeps the text 0.1 to 0.4 s further behind. It gained 2 to 16% in four crowded traces, so try it first where machines are shared.
**No rule here can gain more than a tenth on a quiet machine. The pass itself must get shorter.**

One change was free. A reply that is all checked used to leave at twice its pace, and now leaves at eight times. In the same replays it ends 70 ms sooner, or 140 ms with drafts, at the same p99 and median.

## One steady pace

That verdict came from calm runs, and it missed what a p99 is. A third of a second of long gaps sets a window's p99, so the pace should change as little as it can.
The buffer used to stop growing at five deviations of a pass. On a few layers that is less than one slow batch of proofs.

Now tokens leave 3% more slowly than they are made, until the buffer holds 2 s. The pace follows passes over two seconds, in both directions. A time without late tokens earns credit, so one stall stretches nothing.
The first token's rule is unchanged, and a reply ends 10 to 40 ms later.

Traces of `benchmarks/engine/scheduler.py`, replayed through the real buffer. Cells are the p99 gap in the worst window, in ms:

| | `tenth` | With a draft | Bursts: seed 103 | 104 | 105 | 106 | Overload, seed 101 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The median | 98 | 74 | 36 | 41 | 102 | 57 | 241 |
| Before | 108 | 80 | 82 | 69 | 127 | 66 | 256 |
| Steady, stretching above 0.5% late | 103 | 76 | 46 | 54 | 128 | 62 | 250 |
| Above 0.8% | 99 | 74 | 46 | 54 | 127 | 61 | 245 |
| 6% more slowly, not 3% | 104 | 76 | 47 | 54 | 128 | 62 | 251 |
| A first token waits for 99.9% of checks, 25 to 90 ms more | 103 | 75 | 45 | 52 | 123 | 58 | 249 |

We took 0.7%. On new seeds 10101 to 10110 with bursts, together with [the one budget](one-budget.md), the worst window was 0.64 to 0.96 of what it had been on nine, and 1.21 on the tenth.

At 60 layers with drafts, our first settings were worse than the old ones. The worst window in `chains.py --network-ms 15`, in seconds, on seeds 10301 to 10303:

| First hold, in passes; the most; the stretch for drafts | | | |
| --- | --- | --- | --- |
| Before | 1.52 | 1.52 | 1.49 |
| 1; 3; 3% | 1.63 | | |
| 1; 6; 3% | 2.12 | | |
| 1.5; 6; 6% | | 1.73 | 1.34 |
| **1.5; 6; 9%** | 1.51 | 1.38 | 1.38 |

A pace near the limit is a cliff: once over 1% of tokens are late, the p99 is a whole pass. Without drafts, seed 10301 went from 2.22 to 2.09 s.
