# An emulated drafter that is fitted to recorded guesses

## The problem

With `acceptance = 0.7`, every guess of every reply has the same chance, at any depth, and the drafter states it exactly.
A p99 gap is set by the replies whose guesses are poor, and that drafter has none. Nor can it show what a drafter's own confidence is worth.

## The recording

Granite 3.1 1B-A400M, in float32 at temperature 0.7, gave 40 replies with 5,515 tokens. Its own trunk drafted them with smaller experts,
three guesses deep, sharing the sampler's draw. A guess's **stated chance** is a logistic fit of two things that a drafter knows: its probability
for the token, and how near the draw fell to another token. Each half of the replies was given the fit of the other half.

**DeepSeek's own module is unmeasured.** Two stand-ins take each depth from another of those drafters, so that they come near
[its cited chances](multi-token.md) and well below them:

| Fit | First guess | Second | Third |
| --- | --- | --- | --- |
| `strong` | Experts of 3 bits | 2 bits | The hottest 19% of the experts, and a linear fit |
| `weak` | 2 bits | 1.6 bits | A linear fit |

`benchmarks/engine/recorded_guesses.npz` has both. The program that recorded them is not in the project.

## The options

| Option | Verdict |
| --- | --- |
| One chance for each depth, and a random factor for each reply | Not built. It has no confidence to state, and no hard passages |
| Replay the 40 replies | Not built. One reply of the 40 would set every p99, a scheduler could be tuned to it, and none is over 159 tokens |
| Draw a true chance, and state it | Not built. It would be perfectly calibrated, which no drafter is |
| **Draw the stated chance and the outcome from recorded tenths, with lasting luck** | Chosen |

At each depth, the recorded guesses are sorted by stated chance and cut into tenths. A first draw picks a guess's rank, and so its stated chance.
A second says whether it is right, at that tenth's recorded rate. So the recording's errors of calibration stay, and within a tenth the stated chance tells nothing.

Each draw is a normal number with three parts: one for the reply, one for the passage, and the guess's own. The passage's has a correlation of 0.6
from token to token, which was read off the recording's lags and not searched for. A grid search gave the shares of the variance, the same for both fits:

| Draw | The reply's share | The passage's |
| --- | --- | --- |
| The rank, which the drafter sees | 0.12 | 0.40 |
| The outcome, which it doesn't | 0.01 | 0.15 |

My first guess for the rank was 0.08 and 0.2. Its streaks were half as strong as the recorded ones: 0.052 for 0.088 and 0.110.

## The fit

From `python -m benchmarks.engine.recorded_guesses`, with 2,000 emulated replies of the recorded lengths. These are the data that it was fitted to, since 40 replies leave none to hold out.

| | `strong`, recorded | emulated | `weak`, recorded | emulated | `acceptance = 0.7` |
| --- | --- | --- | --- | --- | --- |
| Right, by depth | 0.825, 0.672, 0.322 | 0.824, 0.671, 0.323 | 0.700, 0.504, 0.177 | 0.698, 0.504, 0.177 | 0.70 |
| Its deviation between replies | 0.058, 0.103, 0.084 | 0.072, 0.098, 0.083 | 0.094, 0.119, 0.042 | 0.095, 0.106, 0.055 | 0 |
| Its correlation 1, 2 and 3 tokens on | 0.088, 0.037, 0.011 | 0.087, 0.047, 0.023 | 0.110, 0.037, 0.024 | 0.086, 0.047, 0.023 | 0 |
| The stated chance's Brier skill, by depth | 0.325, 0.366, 0.236 | 0.298, 0.349, 0.229 | 0.358, 0.361, 0.174 | 0.348, 0.355, 0.157 | 0 |
| Tokens a pass, with chains cut at 0.25 | 2.42 | 2.37 | 1.95 | 1.94 | 2.51 |
| The same where the worst 10% and 1% of 20-token stretches begin | 2.00, 1.73 | 1.88, 1.50 | 1.54, 1.38 | 1.54, 1.29 | 2.05, 1.74 |
| Tokens a pass, cut at 0.8 | 1.86 | 1.84 | 1.51 | 1.49 | 1.00 |

The yields were not fitted. The emulated tail is up to 13% harsher than the recorded one, which has too few replies to show its own.

**The flat drafter flatters less than expected, and not everywhere.** With a low bar it is only a little better than the strong recording, in the tail too.
With a high bar it gives nothing, where a drafter that knows its sure guesses still gives 1.86. So a twin may well be quicker than its original on a full fleet.
Compare two releases on one file, and never a twin with its original as if it were a gain.

## What it leaves out

- Its guesses come at once. The real module's come a round trip for each guess later, as a job of their own, and today it states one chance for each depth.
- A token's guesses at different depths share only the reply's and the passage's luck. Recorded ones are more alike, but only one of them is ever judged.
- Luck has nothing to do with a reply's length or its kind of chat.

## The other figures

`gap_p999_s` is over the whole timed part, since a small scenario's window has too few gaps for it. `gap_worst_over_calmest` is null if a window has no gap:
leaving that window out would let a dead cluster look even.

`reread_tokens` could have come from the engines' counters. But an engine can't know what another had cached, and an older release has no such counter.
So clients ask for their usage, and hold `cached_tokens` against what they themselves sent before. That adds 13 bytes to each event, and one event to each reply, in every scenario.
An earlier request that merely shares a prefix is not looked for, since random words have none but the system prompt.
