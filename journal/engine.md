# The engine as one step

## The problem

Chats of real length stopped everything. A step had no budget and ran on the event loop, so 64 prompts of 8,000 tokens froze
running chats for 67 s and the engine was taken for dead 21 times. Admission counted chats, in milliseconds. Long prompts shared
the fleet evenly, so none of 229 documents got a first token. Drafts had no place to live: tentative state was in four classes.

## Running off the event loop

| Option | |
| --- | --- |
| One thread for all batches | Not built. One pass of 32 rows at position 30,000 takes Granite 27 ms, and a reply would wait for that at each of 24 layers |
| Always a thread | Not built. A toy's batch of replies takes about 10 µs, less than the hand-off |
| **A thread for replies and one for prompts, and tiny batches inline** | Chosen. The cost of a batch is learned, by rows and position |

Two batches can then run at once, and a batch can outlive its pass. Three rules make that safe with no lock: a position of a chat is
written by only one kind of batch, a page is never recycled, and a sequence that runs again first copies its last page.

**Resting between steps failed.** A profile put over half of a busy engine's samples in the event loop's system calls, and its logic costs
only 26 to 30 µs a job. So we had it sleep for a sixteenth of a layer's time after each step, to let frames gather. On seeds 3, 4 and 6 of the family at
load 1.5, one 8-core machine each, the engine's load went 0.57 to 0.52, 0.76 to 0.82 and 0.74 to 0.71 cores, and the median gap rose
by 14%, 8% and 5%. It was taken out.

## Memory

Reserving `max_tokens` at the door would let two Granite chats with default limits fill 2 GB. Reserving nothing loses chats. So the door promises 1,024
tokens, and a chat that outgrows that while memory is short goes back to the head of the queue, with its pages idle but kept.

Pages are found by a hash of all that comes before them, and then by bisection among their tokens. The bisection finds a page that matches
only in part. Whole pages alone would compute 32 tokens again for each turn on average, about as many as the main job's turns bring.

A mirror's copy, a finished turn and a waiting chat's prefix are all one thing, an idle sequence, in one order of eviction.
The old mirror guessed what its peer had from earlier turns. Now the first copy has only tokens, and the mirror says what it lacks.

A soak of 30 minutes, on a copy of `real-chat-fifth.toml` with a tenth of its devices on 6 layers and `kv_cache_gb = 1`, lost no credit. The coordinator's memory rose to
1,475 MB in 500 s, as the cache filled, and by 57 MB in the next 1,200 s, at last by 3 MB in 100 s. We did not find what that is.

The main job's coordinators grew from 22 to 35 GB in 330 s. That is this cache, far below its limit. In a small copy with all 60 layers, engines grew by 82 MB in 80 s and all else by 10.
It came to 19 kB for each token of work: 4.8 kB, a mirror's copy, and as much again, which we put down to the part-filled page that each short turn keeps at both.

A soak of 15 minutes on 2 layers, with three coordinators, `kv_cache_gb = 0.05` and `store_cache_gb = 0.25`, lost no credit. In MB, for all three:

| Minute | 0 | 1 | 5 | 10 | 15 |
| --- | --- | --- | --- | --- | --- |
| Engines | 237 | 319 | 337 | 342 | 343 |
| Fronts | 306 | 315 | 332 | 344 | 350 |
| Dispatchers | 298 | 301 | 309 | 317 | 321 |
| `mongod` | 625 | 650 | 738 | 828 | 884 |

The other roles stood still. Fronts and dispatchers had slowed, but not stopped. `mongod` grows until its cache is full, however few its records: with one record rewritten 6,000 times,
each member rose from 200 to 445 MB and stayed there. So its default cache is now at most 1 GB, not 4.

## The door

Ordering by size alone would make documents wait several times as long as contexts, when the limit is on the longest wait. So long prompts
keep their order, and short ones have their own lane. Each lane is a fair queue over accounts.

The window needs no feedback: by Little's law, a few units of the fleet's work in flight at each layer keeps the fleet busy, whatever the engines know of each other.
Going from 8 units to 4 changed work on seeds 3 and 5 at load 1.5 from 0.92 and 0.84 of the bound to 0.96 and 0.81. On a small copy of `real-chat-fifth.toml`
it went from 0.93 to 0.91, and the backlog at dispatchers from about 1 s to 0.26 s. We took 5, and 10 more for the last check, which matters when layers are few.

We guessed wrong that this was enough. On six machines the dispatchers ran out of CPU at a third of the capacity that they reported, and later
reported three to seven times the true capacity. The window stayed full, and passes took 1 to 2 s in place of 0.15. Long prompts now also give way
to a long gap, and to a backlog of 15 units.

The first version made short prompts give way too, from twice the idle gap. On seed 6 at load 1.5, where dispatchers' CPU is the limit:

| | Work over the bound | Median gap | First tries accepted |
| --- | --- | --- | --- |
| All prompts give way; wrecked at 4 idle gaps | 0.59 | 0.31 s | 47% |
| No guard | 0.73 | 0.67 s | 100% |

So only long prompts give way now, from 2.4 idle gaps, and a chat is refused only after room has been short for a while; until then it waits. With those, and
dispatchers that had been made cheaper meanwhile, the same seed gave 0.96, 0.46 s and 98%.

The idle gap was first the shortest that the engine had seen. One that started under a flood of documents took 0.52 s for idle, where 0.19 s was true.
It is now also bounded by the luckiest rows, which on five fleets came to 0.7 to 1.15 of the shortest gap.

A gap of under 0.5 s is never called wrecked. Without that, a toy on one machine, whose idle gap is a millisecond, would refuse its ninth chat.

## Company

Convoys were removed, and with them went the sharing of weights on one machine. Granite under `shoal up` on 8 busy cores, 32 chats, four timings each, in turn:

| | Tokens/s | Workers' CPU a token |
| --- | --- | --- |
| The first version, with convoys | 141 to 177 | 21 to 28 ms |
| No pass waits for another | 105 to 129 | 22 to 24 ms |
| **Passes keep company, for at most a layer's time** | 130 to 153 | 17 to 18 ms |

Only starting tokens together gained nothing: the groups fell apart within the pass. So a pass waits at each layer for those that it started with, and one that
is late is left behind. That is a barrier, so it is kept to where it pays: the trunk must take a thirtieth of the devices' time for a row, and replies a tenth of the engine's.
A toy's trunk on an emulated fleet takes about a thousandth.
