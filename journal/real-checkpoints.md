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

The aim was twice the speed of `transformers` on the same 8 cores. The first cluster gave:

| tokens/s | Shoal | float32 | bfloat16 |
| --- | --- | --- | --- |
| 1 chat | 25 | 6.5 | 18 |
| 32 chats | 124 | 97 | 176 |

We had guessed that 32 chats would batch by themselves. They don't: with no barrier between chats, they spread over
the 24 layers, and nearly every call has one row. A token then cost 29 ms of CPU in the workers, 11 in the engines and
8 in the dispatchers. One engine and one dispatcher gave 110 tokens/s, and so did two large workers.

The kernels do gain from batches. A row's experts take 449 µs alone, 185 µs among 8 rows and 98 µs among 32, and its
trunk takes 171 µs alone and 48 µs among 32. So we built convoys and shared calls. In a fleet the round trip is the
cost, and waiting for other rows would only lengthen it. So a dispatcher decides from its pings and the experts' size,
and tells the engines.

Old, new and `transformers` then took turns six times, with every reply of Shoal's checked. The machine was shared:
other work took from none to 6.7 of the eight cores.

| tokens/s, median and range | before | after | bfloat16 |
| --- | --- | --- | --- |
| 1 chat | 23 (18 to 30) | 27 (23 to 35) | 14 (7.5 to 17) |
| 32 chats | 131 (103 to 140) | 235 (215 to 274) | 138 (98 to 157) |
| ms of CPU a token, at 32 chats | 47 to 66 | 19 to 26 | 51 to 76 |

That is 1.9 and 1.7 times bfloat16 in the same turns, and 1.5 and 1.3 times its best figures above. **The target is
still missed.** The gain at one chat is within the noise: the old code won one turn of the six.

Toy fleets did not change. `benchmarks/dispatch/one_layer.py scenarios/fifth.toml` gave the same gaps (0.166 s and 0.196 s) and
41 to 64 µs a row before, 47 to 64 after. The smoke scenario's median gap stayed at 0.144 s.

### What else was tried

| change | result | kept |
| --- | --- | --- |
| Four threads in each worker | Nothing at first: one row's experts went from 508 to 402 µs, because threads slept between a call's phases. Spinning for 0.1 ms made it 296 µs, and 757 µs for 8 rows instead of 1,022. It costs about a third more CPU in the workers. | Yes |
| Fewer dispatchers | Four cost 15 ms of CPU a token at one chat, two 12 and one 10: a process that is seldom woken runs from cold caches. One gave 170 to 185 tokens/s at 32 chats, and two about 200. | Two |
| Twice as many convoys; one, three or four engines | 200 to 250 tokens/s, like the default. Smaller convoys are quicker, but dearer. | No |
| Huge pages for the weights | 540 µs a row against 499. | No |
| Pinning processes, with one chat | All on one core, with helper threads on the others: 27 and 34 tokens/s, against 26 and 25. Each on its own core: 22 and 26. The first would ruin 32 chats. | No |
| Fewer hedges | They were about 1% of the pieces at 32 chats, and less at one. | Not needed |

What remains is latency. In a trace of one chat, before the workers had threads, a layer took 2.05 ms: 0.65 in the
experts, 0.22 in the trunk, 0.28 in the dispatcher, and 0.9 in four hops between processes. A profile showed no hot
spot in the hops, only cold Python and wake-ups. At 32 chats a layer takes 3.9 ms, of which 1.7 are hops and queues.
The steady rate is then about 310 tokens/s; the prompts and the last convoy's tail bring it down to 250.
