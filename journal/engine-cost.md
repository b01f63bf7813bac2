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
