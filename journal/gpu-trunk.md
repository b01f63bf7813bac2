# The trunk on a GPU, built without a card

DeepSeek-V3's trunk takes a CPU core milliseconds a row, so it decides [what a cluster costs](../docs/sizing.md). Only cards could bring 5,000 chats down to a few servers.
No card could be had, so **nothing on this page has run on one**. The backend ships, [off by default](../docs/gpu-trunk.md), because it checks itself
against the CPU before it serves, and because a patch goes stale.

## Triton, not CUDA C

| Option | For | Against |
| --- | --- | --- |
| CUDA C, kept as `gpu-trunk.patch`, which was written for 0.2 | NumPy's bits at full width, with emulated warps. It compiles with NVRTC 13 | Handwritten tensor instructions, tested only by our own emulator of them |
| `torch._int_mm` | No kernels to write | One matrix a call, so no batching of heads or pages |
| **Triton** | One source for the card and for its makers' interpreter | PyTorch and Triton as an extra, and a pinned compiler |

Triton is pinned to 3.7.1, not to the newer 3.9, because PyPI's PyTorch 2.13 requires that one.

## What was checked

| Check | Result | In the tests |
| --- | --- | --- |
| Interpreter, small widths: prompts and replies, NaNs and subnormals in sums, tied experts, a rollback, a fork, a mirror's copy, a full card | NumPy's rows, hidden states, pages and logits | Yes |
| A toy in the real engine, with lies, and takeovers from a CPU and to one | The reference's reply | Yes |
| That toy under `shoal up` with `gpu_trunk`, interpreted: two chats. Its RoPE key is widened to 32, so a stock toy would run on the CPU | The reference's replies. One of two engines loaded Triton | No: the start takes 2 min |
| Interpreter, full width with a vocabulary of 1,000: 3 rows through a dense layer, one with experts and the head | NumPy's bits | No: 3 min |
| Interpreter, small widths: a prompt of 390 rows, and 163,840 equal tokens | NumPy's bits | No: 2.5 min |
| Every kernel of the full width, compiled for Hopper by Triton 3.7.1 and 3.6 | Only correctly rounded float instructions | With 3.7.1 |

The interpreter rounds `/`, `sqrt` and `a * b + c` as NumPy does, and a card would not. So one test reads the compiled instructions, and must find all three in a careless kernel.
Compiler bugs, races, graphs, pinned memory and all speed on a card are untested.

We planted eight mistakes. At first all seemed to be caught, but the unchanged code failed too: run alone, the tests imported Triton before they chose its interpreter.
With that mended, two passed: a projection's sum kept in 32 bits, and a full card that dropped a page of the batch at hand. Each now has its test.

## Choices

**A batch has one layer.** The scheduler already [groups a wide trunk's replies by layer](cpu-trunk.md). So weights are plain arguments, seven kernels do everything,
and a graph for each layer and each of six sizes replays the copies and launches. Batches of mixed layers would need tables of tiles in every kernel.

**Sixteen bits go as two signed bytes,** 256 high + low + 128, since tensor cores multiply int8. Balanced digits would need no offset, but reach only 32,639.

**Attention's weights are three digits in base 204.** In base 256 a digit's sum can overflow 32 bits after 131,000 tokens, so the loop would need carries.
Digits within ±102 still reach 2^22, and last for 164,482 tokens, just over DeepSeek-V3's context. Longer contexts are refused.

**The card caches pages by stamp.** A host page gets a new stamp when it is made, copied or loaded from a mirror, and the card keeps the stamps that were used last.
So the engine's pages, prefixes, rollbacks and mirrors needed no change, and nothing has to be freed. The price is that a new page is uploaded though it is empty.

**A known row rides in every call.** A batch is filled up to 16 rows or more anyway. So no token needs to wait for a separate check.
It does push a batch of exactly 16, 32 or 64 rows to the next size.

**A version that does not fit runs on the CPU,** with a line in the log. If the engine stopped instead, one publish could take down the version that is serving.

## What the first backend lacked

Four cards would need a row every 12 µs each. That backend couldn't reach that on any card:

- **The host's part of a row is 22 to 34 µs**: 22 in a batch of 32 at a context of 1,300, and 30 and 34 in batches of 256 at 200 and 1,300.
  That is `advance` at full width with a device that does nothing, as medians of 40 calls on a busy VM. It copies 86 kB a row, and looks up each page in Python.
  The card idles meanwhile, since only one batch is in flight.
- **One engine feeds the card.** It spends 63 to 115 µs on a row besides the trunk, so it makes at most 9,000 to 16,000 rows a second.

Both have one remedy: several engines write rows straight into shared, pinned slots, and the card's owner only plans batches, with two in flight.
Admission should then promise the card's memory too. Sizes of blocks are guesses, and `attend` gives a lone row only 16 programs, however long its context.

## For the shared trunk

The backend now takes [orders](shared-trunk.md) from all engines, with two batches in flight.

Two more requests for a card were refused, so **this too has run only in the interpreter**, and through the compiler.

**Hidden states stay on the card.** Each arena gets memory for all its slots when it is attached, 0.94 GB, and kernels find a row's state by its address. Taking it block by block would save most of that, but a batch could then find the card full.
The host no longer sees a known row's state, so the card returns the sum of its bits.

**Each batch in flight has its own pinned arrays and graphs.** That opens one race: a page is dropped while its new KV is on the way to the host, and is uploaded again without it. So an upload waits until the other batch has been delivered. There is about one upload in 3,700 rows.

**The multi-token module runs on the card.** One of its norms added up floats in any order, which no known row could check. It now uses the exact norm, on CPUs too. That can change a guess, but no logit.

**Each weight of attention is made once.** `attend` had eight programs for each 64 heads, and each made all their weights. A new pass, `weigh`, stores the digits instead.

| Instructions in the compiled loops, for one page of one row, by each of four warps | Before | Now |
| --- | --- | --- |
| `score`, 2 programs | 2,390 | 2,390 |
| `weigh`, 2 programs | | 2,282 |
| `attend`, 16 programs | 18,912 | 2,688 |
| All | 21,302 | 7,360 |

That is a count, and no time. The price is 400 MB of scratch space, and `attend` now loads each weight's three bytes eight times, in place of its score's four.

| The host's µs a row, with a device that does nothing | Before, behind orders | Now |
| --- | --- | --- |
| 31 replies at a context of 1,300 | 87 to 89 | 19 to 34 |
| 255 at 200 | 48 to 62 | 26 to 29 |
| 255 at 1,300 | 99 to 108 | 27 to 28 |
| 7 chunks of 32 rows at 1,300 | 40 to 58 | 11 to 12 |

These are medians of 40 calls, in three alternating runs on an overloaded VM. Only the new figures include the known row. At first each page was looked up in a dictionary, which was over half of the profile. One lookup in NumPy for the whole batch halved the profile, but the noise hid its gain in time.

**So the host still misses the target of 10 µs for replies,** and it does most of that work under Python's lock. The next step is to pin the arenas' slots, so that the card reads and writes them itself. That can't be tested without one.

We planted five mistakes: no wait before an upload, a batch's own page dropped, a split order's logits misplaced, a stamp ignored, and another engine's page taken for one's own. The last passed, and now has its test.

## The host's side, by the batch

The host took a dozen steps in Python for each order, under one lock. So a card could have had only 50,000 replies' rows a second, however quick it was.
A batch is now a table with an order for each row. NumPy works on its columns, and one small function in C copies a column's rows from or to all engines' arenas, without the lock.

`benchmarks.model.gpu_host` has two threads, ten arenas, a context of 1,300 and a device that does nothing. These are single runs on a crowded Zen 5, as rows a second and µs of CPU a row:

| A batch | Before | Now |
| --- | --- | --- |
| 7 replies | 21,800; 55 | 44,100; 27 |
| 31 replies | 42,800; 29 | 92,700; 14 |
| 127 replies | 51,500; 24 | 133,000; 13 |
| 3 chunks of 32 rows | 165,000; 7.8 | 209,000; 8.3 |

That is about what the emulated card's own copies cost, so its figures now stand for the real backend's host too. Launches and the driver are in neither.
NumPy alone would need a call for each engine, and a batch has only about three rows of each. Pinning the arenas would end the copies, but can't be tested without a card.
