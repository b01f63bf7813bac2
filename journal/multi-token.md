# Drafts from DeepSeek-V3's own module

## The problem

A token waits for 58 round trips, and only drafts shorten that. Lookup gives about 1.06 tokens a pass, and a small model takes cores and serves 32 chats.
DeepSeek-V3 comes with a drafter of one layer, its multi-token module, and the importer dropped it.

**Its acceptance is cited, not measured.** We have not run the real weights. [DeepSeek's report](https://arxiv.org/abs/2412.19437) gives 0.85 to 0.90 for the first guess.
NVIDIA's TensorRT-LLM blog on DeepSeek-R1 gives 1.92, 2.58 and 2.82 tokens a pass with one to three guesses, which is 0.92, 0.72 and 0.36 by depth.
The engine starts from 0.85, 0.7 and 0.36, and believes them less if guesses turn out worse.
At those chances a pass yields 2.66 tokens and takes about 60.5 round trips for 58, so a lone chat would be 2.5 times as fast (derived).

## The choices

| question | options | chosen |
| --- | --- | --- |
| Where its KV lies | In a cache of its own for each chat, or as one more layer of the model's pages | The pages. Its input is the model's last state, which nobody has after a prefix hit or a move, so a cache of its own would start empty there. In the pages it is shared, mirrored, counted and undone by the code that was there. |
| When that KV is made | Only while drafts are wanted, or always | Always. A prompt that is read on a full fleet is often answered on a calmer one. |
| Whether the real token waits for the chain | Yes, and they go as one job; or no | No. A chat then never waits for these slices, and no timeout needs tuning. The price is a second job at each layer, even where jobs are dear. |
| When guesses leave | Each at once, or the chain together | Together, as every drafter's do. A further guess holds the others up by a round trip, so it is made only if it is worth more than that. A toy of four layers makes two. |
| Which token is guessed | The likeliest, or the one that the request's own draw picks | The draw. If the two distributions were equal it would always be right, at any temperature. Not compared on real weights. |
| Kernels | New ones, or the trunk's | The trunk's. Each half of the joining projection is a norm and a product, which is what a head is. The C code only learned that a page may have one more layer. |
| A checkpoint with a part of a module, or none | Refuse it, or import the rest | The rest. `transformers` saves fine-tunes without it, and keeps the setting. |
| Earlier releases | A new revision, or a new key | The key `draft_layers`, which is left out at 0. Earlier versions keep their hashes, and 0.2.1 refuses the manifest by that key's name. |

A lie in the module's experts is caught and barred as any other, but undoes nothing: the guess is judged like all guesses.

## Is it the published module?

We compared with float32 on tiny random checkpoints: a decoder layer of `transformers`, joined as SGLang and vLLM join it. Both put the token's
embedding before the state, where the report has it after. We follow SGLang where they differ: the first position keeps its embedding, and a further guess starts from the normed state.
The median error of the logits over 148 positions, for the first guess and the second:

| | DeepSeek's settings | Its other settings | With biases |
| --- | --- | --- | --- |
| Shoal | 5.6%, 8.6% | 2.7%, 2.8% | 5.5%, 6.7% |
| float32 with only the weights rounded to int8 | 4.4%, 6.1% | 2.4%, 2.4% | 3.6%, 5.0% |
| Shoal, against float32 without the model's last norm | 33%, 43% | 27%, 27% | |
| against the same token for the next | 113%, 134% | 104%, 129% | |
| against the state first | 141%, 142% | 140%, 139% | |

My first two limits were guesses and failed: 6.5%, and then 1.5 times the second row. Shoal also rounds activations, accumulators and the cache.
The test allows twice that row, and asks each mistake to exceed three times.

## What it costs

| | |
| --- | --- |
| The trunk, at real width and position 1,300, on one core of a busy machine | 14.2 ms for a row and 126 ms for 32, where a layer takes 10.2 and 90. That is 1.4 layers, or about 2% of a pass |
| Each guess | One more reading of the head, and of the module if another follows: 0.9 and 0.3 GB, where a pass reads 16 (derived) |
| KV | One layer in 62 |
| The fleet | 16 more slices, of 11 GB. The market values them like a layer's, so about one device in 59 goes there |
| A prompt | Its rows now need the last layer's experts, which only its last row did. That layer's devices had less to do than the others' |

## What is left

- After a prefix hit, the module's KV at the position where two chats part is for the other chat's next token. That is one entry, and only drafts can suffer.
- Its experts get no prompt's rows, so the market gives them more devices than they need.
- A guess ignores a request's penalties and constraints. That needs real weights to tune. Its chance is now [learnt](scheduling-by-lead.md#the-modules-confidence).

## On a cluster

A toy's module can't have learned anything. It passes the token's embedding on, which is much of a toy's state. With 24 layers and two workers,
20 replies of 48 tokens all equalled the reference, and 38 of 465 drafts were kept. That shows the path, and says nothing of the gain.

Nor does a module that is mostly wrong slow a lone chat. In `python -m benchmarks.engine.multi_token --every 20`, two replies of 32 tokens on 12 layers took 13.3, 13.7 and 13.4 s with a module,
and 13.7, 14.1 and 14.3 s without (seeds 11501 to 11503, on a crowded machine). Its cost to a full fleet has not been timed.

**The black-box check with a module failed on crowded cores, and passed on quiet ones.** `python -m checks local --seed 11507 --seconds 180 --calm-s 40 --lease-s 8 --faults nodes --fleet mixed --arithmetic 2 --multi-token`
was judged four times, on four cores of a machine with a load that reached 40 to 200. All 1,393 completed replies were exact, no lie passed, and credit held.
But each run had 14 to 34 errors that the judge does not excuse, and two had late requests. In at least two runs, engines refused chats as overloaded at the same point, just as a killed coordinator was cut off.
A fourth run on crowded cores failed too. The same seed passed without the last two options, on a calmer machine. The whole command then ran once on eight cores of its own, at `aa608182`, and passed with 1,256 completed replies.
So crowding is the likely cause, though we did not trace those errors.
