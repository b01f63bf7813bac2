# Which drafters, and how their chances are set

A lone chat waits 60 round trips for each token, and only guesses that travel with the real row can shorten that.
The engine cuts a chain by the chance that all of it is right, so a drafter must know how sure it is.

All figures here are from 24 tuning prompts, answered by Granite 3.1 1B-A400M at temperature 0.7, up to 128 tokens each.
A model wrote the prompts. The 40 of `benchmarks/engine/drafts.toml` were kept apart, for the figure in the docs.

## Lookup

| Longest earlier match | 1 | 2 | 3 | 4 or 5 | 6 to 8 |
| --- | --- | --- | --- | --- | --- |
| Cases | 908 | 224 | 90 | 68 | 27 |
| Went on in the same way | 0.15 | 0.38 | 0.46 | 0.62 | 0.52 |

`n / (n + 3)` fits from 2 on. With chains cut at 0.1, matches of 2 or more give 1.06 tokens a pass for 1.22 rows.
Matches of one token would give 1.10 for 1.53, which is twice as many rows for each token gained, so they are left out.

An index of bigrams was not built: it would cost about 100 bytes a token in each of 5,000 chats. `str.rfind` over
one character a token needs 1 to 4 bytes a token, and no upkeep.

## A small model

SmolLM2-135M-Instruct has another tokenizer and another chat template. Three things bridge that:

- The prompt is decoded, and the served template's joints are replaced by the drafter's. Both are found by rendering
  the templates with a marker for each message.
- Granite splits words more finely, so its text often ends inside one of the drafter's tokens. The first guess is the
  likeliest way to finish that token, or to go on after it.
- The guessed text is encoded again with the served tokenizer.

| Chains cut at | 0.02 | 0.05 | 0.1 | 0.2 |
| --- | --- | --- | --- | --- |
| Tokens a pass | 2.73 | 2.71 | 2.68 | 2.56 |
| Rows a pass | 6.2 | 5.6 | 5.0 | 4.1 |

Matching tokens by spelling alone had given 1.95 at 0.2, on other prompts.

Two guesses were wrong:

- **That its probabilities would need a fitted curve.** They don't. In each tenth of the range, the share that was
  right lay within 0.1 of the stated chance.
- **That a sure lookup should go before the model,** since it can travel with the real row. Where the two disagreed the
  model was right 129 times and lookup 15, and preferring lookup gave 2.70 to 2.72 tokens a pass against 2.73. So a chat
  has one drafter or the other.

## On the 40 other prompts

Two runs of 20 prompts each, up to 96 tokens, on a busy machine. Times are the sums, from request to last token:

| | No drafts | Lookup | SmolLM2 |
| --- | --- | --- | --- |
| First run | 704 s | 610 s | 266 s |
| Second run | 658 s | 688 s | 291 s |

Each way has a cluster of its own, in which the market deals the layers to near and far workers anew. That probably explains
most of lookup's 1.15 and 0.96. So now every worker is 15 ms away and holds every slice. One run of 20 prompts, up to 48 tokens, then took
440 s without drafts, 414 s with lookup and 224 s with SmolLM2. Lookup gave 1.01 to 1.12 times the speed, by the kind of prompt.

An earlier try measured nothing: its delay was patched into a module
that no longer made the connection, and a token took 0.12 s where 24 round trips need 0.3.

## The emulated drafter

A toy's random weights can't be guessed, so the lab's drafter must know the true reply. It runs the reference in a
process of its own beside each engine: 1.3 ms for a reply's token and 0.4 ms for a prompt's, at 60 layers. Clients
could not supply the reply, since half of the seeds are the cluster's.
