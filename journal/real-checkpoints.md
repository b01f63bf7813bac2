# Real checkpoints, and the trunk that runs them

## The problem

A toy shows that the system works, but not that its integer arithmetic leaves a real model worth talking to. And
one forward pass has to serve two opposite loads: a toy engine makes tens of thousands of one-row calls a second,
where overhead is everything, while Granite reads 3 MB of weights in each, where memory is. Earlier experiments had
run Granite in integers at 0.2 to 0.6% in perplexity, but with no file format and no C for the projections.

## The options

| question | options | chosen |
| --- | --- | --- |
| What runs the trunk | NumPy: 396 µs for a toy row and layer. C: 7.4 µs. | C, with NumPy as the specification. In batches NumPy takes about 14 µs, enough for an audit that shares no trunk code with the engines. |
| How weights lie | By rows, where each output ends in a sum across a vector. Or in panels of 16 outputs. | Panels. Rows were not built: at a width of 64 they have a reduction for every two multiplies. With the KV cache in panels too, one 70-line product does the projections, the scores and the values. |
| The router's weights | int16 or int8. Earlier experiments gave both a KL of 0.0088. | int8, so there is one kind of matrix. |
| Dense weights and KV | int8: KL 0.0038. int16: 0.0020, for twice the memory (earlier experiments). | int8. It came out at 0.0037, +0.21% in perplexity and 97.3% top-1 agreement. |
| The `EXP` table | Ship it in each model, or compute it. | Compute it. No entry is within 10^-6 of a tie, which a test checks, and sampling then needs no model. |
| `top_p` | Sort the vocabulary, or count tokens at each of the table's levels. | Count. It is linear, and needs no rule for ties. |
| A toy's skew | Shape the router's rows, or add a bias. | A bias, set from made-up normal scores: 40.3% for 40% asked. Biases on every matrix also gave `attention_bias`, and keep bytes out of a toy's replies. |
| Tokenizers | Any, through the library's decoder, or only byte-level ones. | Byte-level, which both families use. A token is then fixed bytes, and an incremental UTF-8 decoder can't split a character. |

`tokenizers` stays below 1.0, because `transformers` 5.27 needs that and the tests run both in one environment.

## What failed

**Threads started for each job.** They looked simpler than a pool, and the head did gain. But 16 rows through
Granite's layers took 24 ms on two threads and 14 ms on one, probably because each job waited for a thread to start.
With a pool whose caller never waits for a sleeper, it was 9.7 against 11.5 ms. One row through a layer gained
nothing at any setting, so jobs under 8 million products stay on one thread.

**Two imports gave two versions.** The rotation was a float32 BLAS product, whose order of adding changed with the
thread count. In float64, an import with AVX-512 and one with AVX2 gave the same version.

**BLAS's own threads.** On a busy machine they took the reference from 16 to 159 µs of CPU for each token and layer.
It now limits BLAS to one thread.

## A target missed

The aim was twice the speed of `transformers` on the same 8 cores.

| tokens/s | Shoal | float32 | bfloat16 |
| --- | --- | --- | --- |
| 1 chat | 25 | 6.5 | 18 |
| 32 chats | 124 | 97 | 176 |

We had guessed that 32 chats would batch by themselves. They don't: with no barrier between chats, they spread over
the 24 layers, and nearly every call has one row. A token then cost 29 ms of CPU in the workers, 11 in the engines and
8 in the dispatchers. One engine and one dispatcher gave 110 tokens/s, and so did two large workers.

The kernels do gain from batches. A row's experts take 449 µs alone, 185 µs among 8 rows and 98 µs among 32, and its
trunk takes 171 µs alone and 48 µs among 32. To get that, engines would have to hold chats back until they meet at a
layer, and dispatchers would have to send their rows in one call. That pays when all roles share a few cores. In a
fleet, where the round trip is the cost, it would lengthen the gap between tokens, so it was not built.
