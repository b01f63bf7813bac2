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
