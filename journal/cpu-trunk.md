# A CPU trunk near the processor's limit

At DeepSeek-V3's width the trunk costs more than all the rest of a coordinator. Its kernels reached 40 to 48% of the processor's peak.
Each engine held its own 20 GB, and replies were scattered over the layers, so nearly every row read a layer's 233 MB for itself.
No change below alters a bit of any logit, or the layout of a file or a page.

**The kernels' figures are from 4 cores of a crowded Zen 5 VM.** The target is 70% of the peak for 32 rows on 8 quiet cores. With AVX2 that [held in three measurements of four](#eight-quiet-cores).
No quiet machine that we had has AVX-512.

## What each change gains

A batch's median milliseconds, and its share of the peak that was measured just before it. Each line adds to those above.
All builds ran in one process, in turn, 24 batches each, with the supervisor's settings of malloc.

| | 1 row, context 200 | 32 rows, 200 | 32 rows, 1,300 |
| --- | --- | --- | --- |
| 0.2.1's kernels | 8.4 | 31.1, 40% | 50.4, 48% |
| Scratch memory is kept | 8.7 | 24.0, 51% | 49.4, 47% |
| The new pool, smaller parts, and all threads for a lone row | 7.1 | 22.8, 56% | 45.9, 51% |
| The rows' float steps run in parallel | 7.2 | 20.0, 60% | 44.4, 52% |
| Tiles of 6 rows, which fetch weights at an even pace | 6.2 | 17.4, 71% | 38.9, 60% |
| Latents are summed in runs of 256, with weights of three bytes | 6.0 | 17.2, 72% | 35.1, 67% |
| Scales and the heads' rows are fetched early | 6.1 | 17.7, 72% | 34.9, 67% |
| Weights are aligned, in huge pages | 5.9 | 16.9, 73% | 34.9, 68% |

Fetching early shows only in middling batches: 8 rows went from 5.7 to 5.3 ms. `benchmarks.model.deepseek_trunk` then gave **71% at 200 and 68% at 1,300**.
When the whole VM was busy it gave 52% at 200. `benchmarks.model.onednn` took 19.7 ms for the large matrices alone, against our 17.9 for the whole layer, in one run.

The toy's rows take the same time as before, within 4%. Granite's layer is 1 to 11% quicker on one thread, and 9 to 29% on four.
With AVX2 both are at worst 5% slower, which is a lone row of Granite at position 3,900.

## Eight quiet cores

`benchmarks.model.deepseek_trunk` now measures AVX2's peak too. It ran once on each of two AMD EPYC VMs without AVX-512. Cells are a batch's ms, and its share of the roofline.

| The peak, in billions of products a second | 1 row, context 200 | 32 rows, 200 | 32 rows, 1,300 | oneDNN, 32 rows of the large matrices alone |
| --- | --- | --- | --- | --- |
| AVX2: 660 | 3.4, 90% | 16.9, 77% | 31.2, 71% | |
| AVX2: 500 | | 23.6, 75% | 45.2, **63%** | 62.9 |
| AVX-512 on a crowded VM, four runs: 1,200 to 1,300 | 3.4 to 4.6 | 11.0 to 12.8, **54 to 62%** | 18.6 to 22.3, **55 to 66%** | **8.7, 10.8,** 12.7, 57.6 |

So with AVX-512 neither 70% nor a lead over oneDNN has been shown on 8 cores. Three more runs, with other work on the same cores, gave about 40%.
On one thread, 85% of the time at 1,300 is in the two loops that multiply, so we left the kernels alone.

The engine's threads now share the reading and hashing of its files. Six layers from the page cache took 0.40 to 0.42 s on 21 threads, and 1.89 to 1.94 s on one, in three turns.

## Granite

`benchmarks.engine.granite` ran under `shoal up` on 8 cores of the second of those VMs. The versions alternated three times, with one timed round each.
The short prompts' replies were the reference's; the long prompt's were not checked in these runs. llama.cpp is conda-forge's build 9222 with Q8_0 weights, run once.

| Tokens a second | 0.2.1 | Now | llama.cpp |
| --- | --- | --- | --- |
| 1 chat | 19.4, 21.3, 18.4 | 19.0, 21.0, 22.1 | **59** |
| 32 chats | 98, 106, 136 | 144, 103, 141 | 93 |
| A prompt of 4,000 tokens | 308, 328, 303 | 351, 310, 321 | 146 |

None is slower by the medians, and the ranges overlap, so we claim no gain. llama.cpp is nearly three times as quick for one chat, whose rows here cross between processes four times at every layer.

## What was tried

- **Byte planes with repacked weights, and attention with a head in each lane,** gave a prototype 72% and 71% on 8 cores, for one shape and one instruction set.
  We had put its gain down to the planes. But a 16-bit multiply-add is as quick as two of bytes: in the cache our tile does 194 of the peak's 204 billion products a second.
  So one loop serves all shapes and builds, and only attention's 22-bit weights use bytes, where three replace two halves.
- These gained nothing, or lost up to 5%: fetching into the first cache, fetching the next tile's inputs, a shorter distance for a lone row, carrying every 128 pairs,
  runs of 512 latents, and tiles of two and three panels. With no weights read from memory at all, 32 rows were only 5% quicker.
- The first new loop fetched only half of grouped attention's values, which cost Granite's long contexts 11 to 30%. On AVX2 it was up to 9% slower, until the sums were held in registers.

## Threads

The prototype pinned its threads, let them spin, and waited for all of them at each step. On a crowded host its delay grew fortyfold.
Ours spin for 100 µs and then sleep, nobody waits for a helper that has not come, and the others take its parts.
Replies and prompts now share the pool. Before, whichever came second ran on one thread.

| busy processes on the same 4 cores | 0 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 32 rows, 0.2.1, ms | 32 | 31 | 76 | 103 |
| Now | 21 | 25 | 41 | 76 |

## Groups

We expected that replies would have to wait for each other, as they do for a crowded network. A simulated queue said otherwise. It had 58 layers, devices that take about 13 ms,
and a batch of 1.1 ms plus 0.13 a row. Each cell is a token's mean and p99 time, in ms a layer.

| | 16 chats | 96 chats | 250 chats |
| --- | --- | --- | --- |
| All ready replies in one batch, as before | 24, 26 | 99, 104 | 167, 170 |
| The same, waiting up to 9 ms for others of their layer | 21, 23 | 92, 98 | 152, 154 |
| One layer a batch: the oldest reply's | 21, 23 | 44, 49 | 72, 76 |
| The fullest layer | 21, 24 | 37, 51 | 51, 79 |
| **The layer whose replies have waited longest in all** | 21, 23 | **34, 45** | **50, 71** |
| The same, waiting as long as the trunk's queue has lately been | 20, 22 | 35, 45 | 50, 73 |
| The same, waiting up to 18 ms | 25, 27 | 37, 43 | 50, 69 |

The order does the work, so there is no waiting and no timer. The engine counts the waits in batches. The price is CPU: groups grow only until the trunk keeps up,
so 16 chats keep it busy, where waiting 9 ms left it 70% idle. Narrow trunks keep one batch for all layers, since a step costs them more than reading weights.

### Stragglers

That rule has a leak. A reply whose experts answer late is alone, so it waits longest, falls further behind, and has every layer read for itself.
A second simulation gave each layer 3 or 10 GPUs, 10 to 25 ms away, which queue for 1.5 ms a row. So a group can also be too large. Of the answers, 2% came 25 ms late.
Cells are as above, from one seed. *Coming* replies are still at the devices, and *ahead* are all that are bound for the next layer.

| A layer's claim | 96 chats | With 10 GPUs | 250 chats | 96, at 2.5 ms plus 0.45 a row |
| --- | --- | --- | --- | --- |
| Its replies' waits in all | 35.8, 43 | 31.1, 40 | 50.6, 60 | 62.5, 78 |
| That, over 1 + those coming | 32.1, 38 | 28.9, 35 | 52.7, 74 | 60.2, 85 |
| That, over 1 + those coming or a layer behind | 30.3, 36 | 25.5, 29 | 47.6, 51 | 59.2, 82 |
| **Their mean wait, times them and those ahead** | **30.4, 37** | **27.7, 36** | **46.4, 57** | **57.0, 58** |
| That, times the share of them that has come | 30.1, 37 | 27.4, 34 | 46.4, 50 | 56.3, 60 |

We took the plainest one that gains everywhere, by 8 to 15%. It still has no timer.

## One copy

Engines could have shared their weights' memory. But each would still have had only its own share of the chats to batch. So a wide model goes to one engine, with most of the cores.
Its crash stops its machine's chats until they move, or until it has loaded the trunk again. Its one event loop will limit a large server, at a size that is not measured.

## Whole clusters

`real-width-fifth.toml`, cut to 64 chats, a ramp of 8 s and 15 s, on 16 quiet cores **with AVX2 only**. No answer was wrong.

| | seed | reply tokens/s | with prompts | p99 gap, s | engine's ms a row |
| --- | --- | --- | --- | --- | --- |
| 0.2.1, one engine of 12 threads | 9492 | 13.1 | 29 | 1.61 | 23.7 |
| Now, by default | 9492 | 39.1 | 113 | 1.25 | 8.2 |
| Now, by default | 9491 | 29.9 | 101 | 1.20 | 8.9 |

This is one pair, and all were still reading their first prompts, so it does not establish a threefold gain. With three engines of four threads, 0.2.1 did not finish its audit in the time allowed.
In the long twin those three held 14.6 GB, against 6.1 now. That twin gave no token within 27 s in either version. Its ramps are longer now, but have not been tried.

Later `real-width-fifth.toml` ran whole, with default settings, on 32 quiet cores that again had only AVX2. 0.2.1 alternated with 8773f49, both on the first arithmetic,
and each cell gives them in that order. No answer was wrong.

| Seed | Reply tokens/s | With prompts | p99 gap, s | Median gap, s | First token at p99, s | Engine's ms a row | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10101 | 13.6; 78.8 | 46; 136 | 4.82; 1.25 | 2.76; 0.95 | 38; 27 | 11.6; 10.3 | 1; 27 |
| 10102 | 12.1; 84.8 | 35; 135 | 5.91; 1.13 | 3.52; 0.97 | 37; 24 | 13.0; 10.0 | 3; 42 |
| 10103 | 13.1; 87.1 | 49; 145 | 4.81; 1.12 | 3.27; 0.87 | 38; 22 | 10.4; 10.0 | 1; 1 |

The sixfold gain in reply tokens flatters the new code, since 0.2.1 was still reading its first prompts. All work rose 3.0 to 3.9 times. A row cost only 5 to 23% less CPU,
so on this processor most of the gain comes from putting more cores to work.

**The files with all 58 layers have no ratio.** `real-width.toml` was first started once in each version on 32 such cores, and we had allowed only 400 s a run.
Publishing and loading its 20 GB and settling the fleet took 237 s, and 278 s in 0.2.1. So both were stopped before their reports. Allow ten minutes, and three more to make the model.
By default 0.2.1 would load six copies of the trunk, so it had two engines of ten threads.

The second try allowed 760 s, on 32 cores with only AVX2. This time 0.2.1 had not settled within the bench's own limit of 325 s, in either file, and so never began. We should have lifted that limit too.
`5d41ffb` ran each file once, with default settings and the first arithmetic. An eighth of the conversations were compared with the reference, to save time, and none was wrong.

| File, seed | Ready after, s | Reply tokens/s | With prompts | p99 gap, s | Median gap, s | Median first token, s | Engine's ms a row | Engine's cores | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-width.toml`, 12001 | 185 | 16.8 | 32 | 7.0 | 4.4 | 46 | 8.5 | 15.4 | 9 |
| `real-width-long.toml`, 12002 | 170 | 6.9 | 22 | 9.7 | 4.9 | 118 | 14.4 | 17.6 | 157 |

Both exit 1, since fewer than 20 replies ended. The first does 1,900 rows a second, as its fifth does, so depth costs nothing more. But 96 chats overload such a server:
their first prompts alone are two minutes of its work. In the second, 23% of requests were refused or failed at the first try. Of a layer's 76 ms, 43 were in the coordinator.

## Left to do

Send the experts' rows before the shared expert, which saved the prototype a sixth of a layer's delay. Let prompts' rows join the replies' batches.
AVX2 reaches only a quarter of AVX-512's peak, and Arm has only plain C.
