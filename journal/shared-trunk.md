# One trunk for all engines

**The problem.** A wide trunk went to one engine, so that a machine held one copy of its weights. That engine's loop carries under 16,000 rows a second, and a GPU should take 100,000.
A batch could not leave its process: it held live passes, samplers and lists of `bytearray` pages. Prompts and replies were batched apart, so each read the weights for itself.

**The design** is in [the manual](../docs/trunk.md#orders-and-backends). No logit changes, and neither does the layout of a page or of a mirror's copy.

## Choices

| Question | Choice | The other way, and why not |
| --- | --- | --- |
| One path, or a second for wide models? | One. A narrow trunk takes the same orders, in the engine | Two would each have needed rollbacks, drafts and the multi-token module. Now every test of the engine runs orders |
| Who owns slots and pages? | The engine, in its own arena | A trunk that grants blocks could share prefixes among engines, and move memory to where it is needed. But each page would cost a message, and each dead engine a clean-up. The price: a context must fit one engine's share |
| The trunk dies | Its engines end too | They could keep their caches and roll back. But a trunk that was only frozen could then wake and write to them. A new arena rules that out. Before, the one engine lost the same caches |
| The trunk is silent | After 0.6 s its engines say that they lack every layer, and 0.5 s later their chats leave | The supervisor kills it only after 5 s. Without the second wait, siblings would hand chats to each other |
| How is it reached? | Through a pair of sockets that the supervisor lends | A path can exceed 108 bytes, and an abstract name is open to every user. The first knock also starts the process, so narrow models have none |
| Who promises slots? | Nobody. A pass waits at layer 0 until it finds some, and a quarter are kept for replies | Admission would have to promise each chat its longest chain of drafts. No deadlock can come of waiting, since a pass with slots needs none that come later |
| When is a page free? | When the last abandoned order that writes it is back | Reference counts, as in the prototype, let one dead pass hold its whole context. Waiting for the oldest open order has no bound while the trunk hangs. This way an arena needs one spare page a slot |
| Where does the module's state live? | It comes back as plain data, once a token | In a slot it would need a lifetime of its own |
| Sampling | On the engine's loop | It was in the batch's thread. Grammars and the digest need the engine's objects |

The module needs the sampled token, so its step is now a second order after the head. That is one more visit to the trunk in 60.
It also opened a race: a chain's guess could reach the cache after the real row. So the chain is dropped before that order, which then waits for the chain's last one.

Each of six guards was removed in turn, and tests failed each time: both waits for abandoned orders, the held pages, the dropped chain, and the stamps of copied and of loaded pages.
The two for the module were caught only once a test made that one stage late. Random order alone missed them.

Each layer now describes its cache, and the kernels take their offsets from that. One pool still serves all layers, so a window could not yet free its old pages.

## Which rows make a batch

The rule for replies is [the engine's old one](cpu-trunk.md#stragglers). The trunk knows no chats, so it counts the replies that it has sent towards each stage, and lets that count fade.
Four policies ran on the real queue, in a simulation. A batch took 1.5 ms plus 0.2 a row, layer 0 8.5 times that and the head 4 times. Devices took 10 to 30 ms.
Two batches at once each ran at half speed, so this credits nothing for filling each other's gaps. Cells are a token's mean and p99 ms a layer; then prompts' tokens a second. One seed.

| Layers, replies, passes of prompts | Apart, as before | **Together, two at once** | Together, one batch of replies at a time | Together, one batch |
| --- | --- | --- | --- | --- |
| 12, 96, 2 | 68, 100; 56 | 70, 87; 50 | 67, 95; 55 | 63, 102; 48 |
| 58, 96, 4 | 53, 58; 25 | 52, 74; 23 | 52, 69; 25 | 49, 78; 25 |
| 58, 16, 2 | 32, 38; 14 | 33, 39; 13 | 32, 38; 14 | 33, 40; 15 |

**We had expected mixing to gain much more.** On CPUs the products cost far more than reading the weights, so no order of batches changes the work by over a tenth. We kept the plainest rule that a GPU needs.

## AMX

So more work on CPUs needs cheaper products. Intel's matrix registers multiply only bytes. The weights' layout is fixed by the model's files, so each product splits its inputs into two bytes and interleaves two words of weights as it goes.
The sums are the same integers. These are a layer's median ms of CPU on one thread of a crowded Xeon VM, at a context of 200, with the builds taking turns:

| Rows | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| AVX-512 | 31 | 33 | 43 | 99 | 194 |
| AMX | 38 | 36 | 42 | 76 | 143 |

So it is used from 12 rows on. One row takes 28 ms, which is the reading of the weights.
The multiplications alone would take 5 ms for 32 rows, and we had guessed that the memory would hide all else. But two thirds of the time stay in that loop, mostly at loads.
Probably the split inputs overflow the first cache, whose misses queue behind the weights'. Splitting once for a whole projection was not tried.

## Whole clusters

`real-width-fifth.toml` ran on a quiet 32-core AMD EPYC with only AVX2, so without AMX. 0.3.1 alternated with 457a6407, under the same bench, and each cell gives them in that order.
No answer was wrong. The later commit has other changes too, such as how fronts place chats.

| Seed | With prompts, tokens/s | Reply tokens/s | p99 gap, s | Median gap, s | Median first token, s | Trunk and engines, ms a row |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | 138; 145 | 84; 107 | 1.27; 1.35 | 0.97; 0.80 | 10.9; 2.8 | 9.3; 9.7 |
| 7102 | 144; 152 | 82; 98 | 1.28; 1.25 | 1.04; 0.94 | 10.3; 3.5 | 9.3; 9.6 |
| 7103 | 146; 151 | 91; 103 | 1.21; 1.16 | 0.92; 0.92 | 7.9; 2.8 | 9.1; 9.5 |

**The targets were 1.5 times the work and 0.7 of the p99 gap. Both are missed:** the work is 1.04 to 1.06 times, and the gap 0.96 to 1.06. What users gain on CPUs is the first token.

The accounts: the trunk keeps 16 of its 21 threads busy, against 15 to 16 before, and a row costs it the same. With the dense layers and the head spread over 12 layers, a row has about 470 million products.
That is 5.7 to 7.5 ms at the [peaks that such machines had](cpu-trunk.md#eight-quiet-cores) (derived), against 9.2. And over half of a layer's 61 to 65 ms is spent outside the coordinator's engines and trunk.
The chats wait for their replies, so 1.5 times the work needs about 42 ms a layer, which leaves the trunk 9 ms where it now takes 30. A faster processor may give that, but no order of batches will.
The scenario has not been compared on a quiet machine with AMX.

`benchmarks.engine.wide_rows --chats 400` ran once on that machine, with the emulated card, whose times are assumed. An engine took **76 µs a row** at 11,000 rows a second, and a row spent 7.6 ms in the engine and the trunk.
The trunk's process took 32 µs a row beside the card's emulation, in batches of 9 rows, and its loop 207 µs a batch. On a crowded Xeon an engine took 92 to 103 µs, in three runs.
So 100,000 rows a second would take about 11 full cores, if batches then hold over 21 rows (derived). That load was not run.

In an earlier profile, a quarter of an engine's time was in its event loop, a tenth in the digest, 7% in mixing the sums, 7% in the copy to the slot and 5% in the draw.
Mixing straight into the slot was not built: the slot is cold either way, so we expect under 3%.

## What it costs a narrow model

One engine ran a toy of 12 layers in batches of four rows, with no sockets, on a crowded VM. The best of ten spans took 22 to 30 µs a row before, and 24 to 32 with orders.
Once the C kernels read the head's orders too, it was 25 to 26 against 23 to 30. So a row may cost up to 2 µs more, of about 60 with sockets, where no difference showed: 62 to 66 against 65.

## The way of an order

With ten engines on a quiet machine, the trunk's process was the limit: 58,600 rows a second, and 20 ms at the trunk. In `whole-server.toml` its one core was full at 11,000.
A batch passed through the event loop, a pool's future and the loop again, and took some 25 calls of NumPy, all under one lock.

We had chosen NumPy so that no step is taken for each order. But a batch has 5 to 30 orders, and a cold call of NumPy costs as much as several of those steps.
Now the queue is plain lists, and each of the two threads reads the lines, chooses its batch, runs it and answers. The loop only welcomes engines and beats.
The two changes were made and timed together. By the profile before, NumPy's own code was a fifth of the process, and waking threads a quarter.

| `wide_rows --engines 3` on a crowded Zen 5, one run each | The process, µs a batch | Rows a batch | ms in the engine and the trunk |
| --- | --- | --- | --- |
| Before | 356 | 9.9 | 7.8 |
| Now | 120 | 5.0 | 4.7 |

A queue and its sockets in C would take the rest off the lock, for some 250 lines. It was not built, since engines cost five times as much a row.

An engine now mixes its totals straight into the slot. Copies fell from 6.5% of its profile to 4.3%, and the mixing rose from 4.9% to 6.8%, since it now meets the cold slot. So it saves little time, as we had expected, but 28 kB for each row that waits.
The rest of an engine's 74 to 118 µs is flat: two fifths the interpreter, a quarter Linux, 7% the digest and the draw. Fetching ahead in the emulated card's copies gained nothing.

## Shorter waits for replies

A reply waits at the trunk 58 times a token, so 8 ms there are 0.46 s of the gap. On a card the wait is for other layers' batches, each of which has a fixed cost. Two rules shorten it:

- **A stage's claim counts only for the share of its replies that has come,** so a group is seldom cut in two. [An earlier simulation](cpu-trunk.md#stragglers) had found that too small a gain for CPUs.
- **Prompts wait up to 20 ms to come along with replies.** Before, they led every other batch, to stages where few replies were.

These are **simulated** as in `benchmarks.engine.mixed_layers`, with the card's assumed times and one seed. Cells are rows a second; a reply's mean and p99 ms at the trunk.
Devices take 22 ms plus 8 at random, or if near 12 plus 4. The CPU's batch takes 1.5 ms plus 0.28 a row, with 12 layers and heavy ends.

| Rules | 625 replies with a draft, 70 chunks | Near devices, 340 and 46 | 3,200 replies | A CPU, 80 and 2 |
| --- | --- | --- | --- | --- |
| Before | 99,400; 8.0, 36 | 103,600; 6.3, 31 | 104,600; 6.0, 36 | 1,707; 66, 313 |
| The share alone | 99,900; 7.3, 33 | 104,400; 5.3, 26 | 104,700; 6.0, 25 | 1,701; 66, 308 |
| The patience alone | 93,100; 6.7, 30 | 98,900; 4.9, 23 | The same as before | 1,617; 57, 319 |
| **Both** | 95,500; 5.6, 25 | 100,700; 4.2, 19 | 104,700; 6.0, 25 | 1,625; 57, 320 |
| Both, with 40 ms | 94,800; 5.6, 25 | 100,100; 4.1, 19 | The same | 1,602; 55, 314 |
| Patience, and the share squared | 95,100; 5.5, 20 | 100,100; 3.9, 14 | 102,100; 6.8, 22 | 1,620; 58, 322 |
| Patience, and the waits over 1 + those still to come | 93,800; 6.1, 20 | 96,400; 5.1, 17 | 99,500; 7.6, 28 | 1,558; 63, 237 |

Rows fall because so many chunks go round more slowly. With 77 chunks, the rules as built give 100,400; 5.9, 26. So at the same work a token gains 0.12 s, and a prompt's first token loses about 0.2 s.

**Dividing the layers among a server's cards would gain as much again.** Under the old rules, a card with 29 layers gave 90,100; 5.6, 21, and one with 15 gave 86,900; 4.4, 16. It needs a process for each card, and states that cross between them. It was not built.

## Why CPUs gain no more

`real-width-fifth.toml` was profiled on a quiet Zen 3, whose 32 virtual cores scale like 16 with two threads each. The trunk took 9.7 ms a row, in batches of 12 rows, on 15.9 of its 21 threads.
We had suspected small batches, since those of 32 had cost 5 ms on a Zen 5. But 80% of the time was in the one loop that multiplies, at 59 billion products a second for each thread. The peak for 21 threads there was 51 to 57 each, and for 8 threads 80.

So that loop is at the processor's peak, and a row's 456 million products decide. The whole machine has about 1,280 billion a second (derived), and 1.5 times 0.3.1's work would take 1,130 of them, beside the dispatchers and the emulated fleet.
Spinning took 7%, and all else 13%. These would multiply less, and none was built:

| Idea | Why not |
| --- | --- |
| Winograd's inner product | It trades a multiplication for an addition. AVX2 already has one of each for 16 products, on the same four pipes |
| One level of Strassen | An eighth at most, and sums of inputs overflow 16 bits |
| Only the KV at a prompt's last layer | 1.5% of this scenario's products, and less with all 58 layers |
| Keeping layer 0's projections for each token | 1% |

## One chat of Granite

The aim was twice 0.3.1's 21 tokens a second, which is 0.87 ms a layer besides the head. These are a layer's parts on eight crowded cores, read from a few layers of a timeline that `perf` sampled every 50 µs:

| Part | ms |
| --- | --- |
| The engine, of which the trunk's 3 MB take half | 0.55 |
| The dispatcher, out and back | 0.8 |
| The worker's Python, before and after | 0.7 |
| The eight experts' 12.6 MB, on four threads | 0.9, or 0.36 in a loop of their own |

So most of it is Python that runs once in two milliseconds, with cold caches, in three processes. llama.cpp's whole layer takes about 0.6 ms. No kernel can close that.
We guessed that the weights drive the interpreter out of the caches. But fetching them past the caches changed nothing that we could see, in twelve turns within one cluster:
a median of 20.3 tokens a second as it is, 20.3 for the experts' weights, and 22.3 with the trunk's too, where the quartiles were 7 apart. A pause in the threads' spin gave 19.1.
Huge pages for slices made the experts' loop 7 to 12% quicker, but workers could then no longer share or drop their memory. None was kept.

An engine's row in `real-bytes.toml` is another matter. Two fifths of its 320 to 500 µs are the toy's own trunk, which reads a router of 1.8 MB for one or two rows. And each token's costs fall on three rows, not 58. A real model pays neither in its engines.

## A whole server

These are single runs on the quiet Zen 3. The card's times are assumed, and no answer was wrong. The later commits have changes to dispatchers and the emulator too.

| `whole-server.toml`, µs of CPU a row | Rows a second | All | Dispatchers | Engines | The trunk's process | The card's own, apart | The emulator's lateness at p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `85e4576c` | 10,900 | 1,130 | 838 | 217 | 50 | 41 | 95 ms |
| `047bd9d5`, cut to 25 s, with 16 processes for the fleet | 15,400 | **888** | 694 | 161 | 21 | 27 | 600 ms |
| That, with the card's times doubled | 15,300 | **900** | 695 | 171 | 21 | 23 | 436 ms |

**The target of 450 is missed,** and dispatchers alone exceed it. The emulator was the limit, so the gaps of these runs are void.
On eight crowded cores of a Zen 5, `whole-server-small.toml`, cut to 16 s, went from 754 to 602, of which the trunk's process went from 133 to 53.

| `wide_rows` | Rows a second | An engine's µs a row | The trunk's, and the card's own | Rows a batch | ms in the engine and the trunk |
| --- | --- | --- | --- | --- | --- |
| `85e4576c`, 10 engines of 300 chats | 58,600 | 118 | 9, 16 | 93 | 20.3 |
| `feb5d149`, 10 of 350 | **85,900** | 88 | 7, 11 | 60 | **10.7** |
| That, 14 of 250 | 87,700 | 97 | 6, 12 | 66 | 10.1 |

**The targets of 100,000 and 5 ms are missed.** More engines gain nothing, so the limit is the trunk's two threads. Each spends 0.4 ms on a batch and 0.7 on its copies, where the card is charged 0.4.
A third thread would help the emulated card. But the real backend stops near the same rate with its threads a third idle, which points to Python's lock. So the figure would then flatter it. These runs came before the rules for shorter waits, and doubled times were not run.

| `real-width-fifth.toml`, seed 7101 | With prompts, tokens/s | Reply tokens/s | p99 gap, s | Median first token, s | A layer's ms in the engine and the trunk |
| --- | --- | --- | --- | --- | --- |
| 0.3.1, from [the earlier runs](#whole-clusters) | 138 | 84 | 1.27 | 10.9 | |
| `85e4576c` | 143 | 100 | 1.36 | 3.3 | 31.1 |
| `047bd9d5` | 153 | 108 | 1.11 | 3.3 | 24.4 |

So the new rules cost CPUs nothing that shows. The work is 1.11 times 0.3.1's and the gap 0.87, by runs that did not alternate. **Both targets are still missed.**

Granite's one chat alternated with 0.3.1 on the crowded Zen 5, by `benchmarks.engine.granite`. The medians were 28.2, 26.9 and 29.3 tokens a second, against 26.9, 29.1 and 33.4, and both took 5.4 GB.
**So it is not twice as quick,** and a loss of a twentieth would not have shown.
