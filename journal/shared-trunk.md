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
