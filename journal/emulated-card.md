# An emulated card

No GPU could be had, yet the rest of a GPU server had to be measured. So the trunk's process got a third backend, which moves real bytes and waits for a stated time.
**Every time of the card on this page is assumed.**

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Its arithmetic | A hash that picks windows from tables of Gaussian noise. It is written in C for the card and in NumPy for the audit, so each checks the other | A toy's real trunk, whose arithmetic at a width of 7,168 would take the CPU time that is to be measured |
| C or NumPy for the card | C, without Python's lock | NumPy would take some fifteen calls for each engine in each batch, under the lock that the trunk's loop needs. That is an estimate, and was not built |
| Drafts | A share of the logits follows from the token and the position alone, and the module guesses those. So drafts take the real path | The emulated drafter, whose oracle computes each reply a second time, and stops drafting when the machine is full |
| A token's own costs | The vocabulary shrinks with the layers, and the front's time is shared over 58. The engine's work for each pass counts in full, so the figure is too high | Two runs with different numbers of layers, and a fitted line: twice the time and the noise |

The price of those drafts is that only three tokens in ten depend on the hash. So the last logit always has it, and each finished reply's digest covers every row.

## A whole server misses its 450 µs a row

`whole-server.toml` itself [ran only later](shared-trunk.md#a-whole-server). These are of `whole-server-small.toml`, on six cores of an overloaded VM, with three seeds for each line.
The cores were full, and other programs shared them, so its rates and waits say little. All 73,000 tokens that were audited were right, and 0.66 to 0.71 of the drafts were kept.

| Code | The card's times | Rows/s | µs of CPU a row | Dispatchers | Engine | Trunk | Others | The card's own, apart |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `934b5465` | Assumed | 2,290 to 2,670 | **788 to 863** | 548 to 563 | 124 to 148 | 88 to 122 | 27 to 30 | 35 to 48 |
| | Doubled | 1,730 to 2,300 | **797 to 921** | 556 to 591 | 118 to 157 | 71 to 142 | 31 to 42 | 27 to 52 |
| `ec38720e`, with more load beside it | Assumed | 710 to 1,910 | **683 to 1,241** | 472 to 941 | 114 to 139 | 59 to 82 | 33 to 106 | 22 to 31 |
| | Doubled | 1,750 to 2,640 | **654 to 773** | 449 to 518 | 110 to 134 | 72 to 83 | 24 to 39 | 27 to 32 |

- **Dispatchers alone take the whole budget.** They are two thirds of the cost.
- **The trunk's cost is by the batch.** Its card is busy for a quarter of the time at most, so hardly any order waits for another. A full server's batches would have about 28 rows (simulated).
- **The card's times change the CPU time by less than the noise.** The emulation overran a batch's charge by 0.04 to 0.13 ms on average.
- A real card's backend would add [its own 11 to 34 µs](gpu-trunk.md#for-the-shared-trunk).

`benchmarks.engine.wide_rows` has all 58 layers, two engines and 500 replies. These are single runs on the same VM:

| The card's times | Rows/s | A row's µs: engine, trunk | Rows a batch | The trunk's loop, µs a batch | ms in the engine and the trunk |
| --- | --- | --- | --- | --- | --- |
| Assumed | 14,600 | 104, 46 | 4.7 | 168 | 6.3 |
| Doubled | 12,800 | 106, 45 | 6.3 | 224 | 9.3 |

## Batches do not mix layers

A batch of one layer pays 80 µs for itself and 65 for its weights. Mixing would share the first, at the price of tables of tiles in every kernel, and no graph for each layer.
`benchmarks.engine.mixed_layers` **simulates** the real queue before the card's charges, at 58 layers and a context of 1,300. A pass is away for 30 ms between two layers.

| Load | Times | One layer: rows/s, a reply's mean ms at the trunk, p99 | Up to four layers |
| --- | --- | --- | --- |
| 60 replies with a draft | Assumed | 4,040, 0.2, 0.9 | The same |
| 625 of those | Assumed | 36,500, 4.7, 20 | 37,900, 3.5, 12 |
| And 65 chunks of prompts | Assumed | 96,500, 7.9, 39 | 94,400, 5.6, 20 |
| 3,500 replies | Assumed | 94,700, 7.5, 43 | 97,300, 6.5, 32 |
| 625 replies with a draft | Doubled | 32,400, 9.0, 50 | 33,300, 8.0, 34 |
| And 65 chunks of prompts | Doubled | 69,200, 16.9, 65 | 72,200, 14.9, 64 |
| 3,500 replies | Doubled | 71,300, 19.6, 63 | 73,600, 18.2, 84 |

Mixing saves 1 to 2.3 ms of a layer's 35 to 50, and changes the work by -2% to +4%. We had expected it to halve the wait. But the queue already gathers replies into groups, and a mixed batch still reads each layer's weights.
Neither way reaches a mean of 5 ms at 100,000 rows a second. So batches keep one layer. Look again if a real card's cost for a batch proves far larger than its cost for a layer.

## Two faults of the bench

- **A negative `layer_devices_ms`.** The way to the devices is a mean over all calls of the whole run. In one run the ramp's prompts overloaded the dispatchers, so a frame waited 11.6 ms over the whole run and 6.1 in the timed part. The way came out as 18 ms, of a reply's 21.6.
  A device can't tell replies' calls from others, so no better mean is to be had. Such a split is now left out.
- **The hash only added up a row's words,** so sums in the wrong order passed the audit. Each word now has its own factor.
- **The audit missed a flipped bit of KV** in 8 of 10 tries, since a row reads two bytes of keys at each of two earlier positions. Reading all of them would cost the CPU time that is to be measured.
  But a real card reads a host's page only when it copies it. So an entry's keys now follow from its scales, and the card checks each page that it copies, once at each depth. It then saw 10 of 10.
  The check goes by depth because a prompt's next chunk starts before the last has written its deeper layers.
