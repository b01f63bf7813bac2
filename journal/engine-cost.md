# What a row costs an engine

## The problem

An engine took about 60 µs a row in the main job, half of it in the interpreter, and the aim was 35. `benchmarks/engine/rows.py` gives two
real engines their share of `fifth.toml`, 10,000 rows a second each, before twelve stand-in dispatchers that tick each millisecond.

## What we guessed wrong

We took the number of Python calls for the cost, and meant to handle a frame's rows as arrays. But an engine has about one row in a frame, and
under two in a step: 140 chats are spread over 12 layers, and in the collective 100 over 60. There is no array to work on.

A pass now holds what a layer needs, a batch is one object, a frame is taken in one loop, and a step writes its own frames. Three turns on a busy machine:

| µs a row | | | |
| --- | --- | --- | --- |
| `e50028a` | 60.5 | 59.8 | 59.5 |
| Now | 51.6 | 58.8 | 55.6 |

By `perf`, 46% is still the interpreter, 25% the kernel and 14% the trunk, with no function that stands out. An empty Python call takes 22 ns here, so the rest
is probably cache misses: a chat's objects rest for 15 ms between layers, and its KV flows through the cache meanwhile. This machine has no counters to show it.
A reply's row stays 0.05 to 0.1 ms in the engine, from the reading of one layer's answer to the next layer's job.

## The roofline

`benchmarks/engine/row_floor.py` keeps as many rows in flight before the same dispatchers, with no chats, checks or tokens. Its parts then run as cold as an engine's.
These are µs a row on 8 of 32 virtual Zen 5 cores, with Python 3.11.7:

| | Quiet machine, 64 tokens of context | Busy machine, 300 tokens: three turns |
| --- | --- | --- |
| `epoll`, `recv`, decode, encode and `send` | 11.0 | 18.2, 18.0, 17.2 |
| The same with the event loop and links | 12.9 | 19.2, 18.7, 18.4 |
| **And the trunk: the floor** | 18.3 | 35.1, 31.6, 32.3 |
| An engine at `5f42106` | 33.8 | 53.2, 55.4, 54.4 |
| An engine now | | 52.3, 50.8, 49.0 |

So the aim of 35 µs is about the floor where the other cores are busy, as they are in the main job, and we miss it. The same code takes 40 µs on a quiet machine and 50 to 67 on a busy one.
The floor has only replies' rows. A fifth of an engine's are prompts', which are cheaper.

`rows.py` used to have contexts of about 60 tokens, and so hid half of the trunk. It now has the conversations of `fifth.toml`, about 300 tokens, whose keys and values are 24 kB a row.
In a loop, the trunk takes 3.5 µs for such a row from the CPU's cache, and 6.5 from memory. In a busy engine it takes 13. A sampled profile there, of 59 µs:

| Part | µs a row |
| --- | --- |
| Waking, reading and writing, with the event loop and msgspec | 22 |
| The trunk's layers | 14 |
| Jobs: asking, taking the sum, and the verdict | 7 |
| Planning and committing a step | 5 |
| Once a token: sampling 2.5, the next pass and its drafts 4, settling and releasing 2 | 8.5 |
| Mirroring, both sides, and reviews | 2.5 |

## Each change by itself

A core's speed here changes by a fifth from one second to the next. So the two engines of `rows.py` ran the old and the new code at once, and swapped cores five times a second.
Two equal engines still differed by up to 2.5 µs in a run. Where a change is in one function, its share of the profile is steadier. All are µs a row, of about 57:

| Change | Whole engine | Its own functions | Kept |
| --- | --- | --- | --- |
| A small batch's scratch on the stack, since `malloc` is slow in a heap of frames and pages | -3.9, -4.7, -1.4 | -2.1, -2.3, -2.5 | Yes |
| No copies of a chat's tokens for the sampler and the drafter | +0.5, +0.2, -0.3 | -0.2, 0.0, -0.2 | Yes: at 8,000 tokens, each of the two took 8 µs a token |
| **Both** | -1.9, -2.6, -3.9, -2.3, -5.0, -2.6 | | |
| A count of open jobs in each pass, in place of a set | -1.3, +1.5, -1.9 | 0.0, +0.1, -0.3 | No |
| A pass with plain slots, whose stores the interpreter specialises | -0.2, -0.3, +1.6 | +0.4, +0.3, -0.2 | No |
| Prefetching every row's context, and not only a lone row's | +0.7, -0.2, -2.0 | -0.4, +0.4, -0.6 | No |
| Prefetching the layer's weights too | +1.1, 0.0, +0.4 | 0.0, -0.2, +0.1 | No |
| Prefetching contexts past the caches, to keep the interpreter's lines | -1.0, -0.2, +4.3 | | No |
| A step at once for each frame, with no callback | -1.1, +1.5, +0.2 | | No. An engine that is behind would stop batching |
| A second path from a frame straight to the trunk and the socket, with no batch or plan | -1.9, -3.5, -0.6 | | No. This is about all that planning can give |
| Reading frames into one buffer, not a new 256 kB each | -0.4, +0.7, -0.9 | | No |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | -0.4, -0.8, -1.8 | -0.9, -0.7, -1.1 | No. Its cost in memory is not measured |
| Debian's statically linked Python, in place of a default build from source | -0.9, +0.2, -0.6, -3.3 | | It is the operator's choice. With short contexts on a quiet machine it saved 2.5 to 4.8 of 34 |

In the trunk's loop alone, plain loads in place of the softmax's gather were 5% slower, and no prefetch at all 13%. Three other ways to prefetch gained at most 2%.
Copying KV for mirrors in C could save 0.9 µs at most, and NumPy already moves Granite's at 3 GB/s, so we did not write it.

We expected each line that the profile blamed to be a gain. Mostly the time went to the next line that touched the same object, which fits misses in the cache and not instructions.
What is left above the floor is some 18 µs, in parts of under 2. Only [fewer wake-ups](#a-tick) would take much of it.

## A tick

Only fewer wake-ups helped much. Two runs each:

| At most one step in | µs a row | A layer, ms |
| --- | --- | --- |
| **No limit** | 48.9, 50.5 | 15.4, 15.4 |
| 0.25 ms | 49.5, 48.6 | 15.6, 15.7 |
| 0.5 ms | 42.2, 39.9 | 15.9, 15.9 |
| 1 ms | 42.5, 36.5 | 16.4, 16.2 |

A tick of 1 ms would save `fifth.toml` 0.6 of its 32 cores, for 6% of the gap. An engine that falls behind batches by itself, so we left the tick
in `lab/baselines/resting_engine.py`. Moving the jobs into C was not tried: it could save at most the 12 µs that they take in Python.

A front takes about 135 µs a token, its requests included, which is 0.7 of a core at 5,000 tokens a second.

## Company is gone

Replies used to wait for each other at every layer, where a large model's devices are next door. Granite under `shoal up` on 8 cores, in tokens a second:

| | 1 chat | 8 chats | 32 chats |
| --- | --- | --- | --- |
| With company | 21 to 26 | 71 to 87 | 180, 206, 185, 183 |
| **Without** | 20 to 23 | 77 to 88 | 161, 178, 178, 197 |

That is 6% at 32 chats, and we keep such a mechanism only for a tenth.
