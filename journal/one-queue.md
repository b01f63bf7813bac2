# One fair queue

**Problem.** A request passed four turnstiles, a semaphore, a polled debt, a line with two looks at its pace, a gauge of the store's queue and a book of endings.
Each had mended one failure, and they read each other's state. Deadlines were still missed behind a herd.

**Choice.** One class, `FairQueue`, with no I/O and no clock. It has fixed slots, a party may hold as many as it leaves free, and parties take turns.

| A slot is held | By | It replaces |
| --- | --- | --- |
| For one turn of the loop | A handshake, a read, a hang-up, a step of a keyless handler | The turnstiles, the semaphore and the polling. An address that has had its share of the core rests in the queue |
| From parsing until the reply begins, or about a second | A request | The intake and the store's gauge: a herd never reaches the store, so its silence needs no excuses |

There are several queues of that class. A single one would let requests that wait for the store hold the slots that handshakes need.
The book of endings is now a count for each quarter second. It refuses, and no longer ends a running request early.

Every other turn goes to the party that came last. Behind 254 addresses, another's handshake waited for about 200 of theirs, and now for fewer than 8.
If addresses keep coming faster than they are served, no order helps all of them.

## Figures

`python -m benchmarks.front.herd`, seeds 10601 to 10603, alternating on a quiet 32-core machine. Both sides still bound an id before an engine took it.

| | Served, of 5,000 | Late or unanswered | Of 100 others with a deadline of 0.5 s, late | Running streams' p99 gap |
| --- | --- | --- | --- | --- |
| Before, at `8773f49` | 711, 745, 675 | 920, 867, 741 | 99, 99, 99 | 1.18, 1.11, 1.05 times |
| This queue and [X25519](handshakes.md), with one front (one run) | 2,131 | 0 | 33 | 1.06 |
| And [four fronts](front-processes.md) | 4,059, 4,146, 4,197 | 0, 0, 0 | 0, 0, 0 | 1.09, 1.07, 1.08 |

The queue was not timed apart from X25519. The old design protected running streams about as well. It was the new requests that it failed.

## What went wrong on the way

These are single runs of one front on a crowded core, with 2,000 chats in a second beside 500 streams. The core's speed varied by half between them.

| Try | Running streams' p99 gap | Late, of the herd | What it showed |
| --- | --- | --- | --- |
| Eight handshakes a turn | 1.68 and 1.73 times | 0 | One collection of the middle generation took 275 ms, since a herd's objects all survive |
| Four, and small generations | 1.12 | 156 | Tokens of the chats that had been started took the core, while others lay unread |
| And a herd starts only 16 a second while the port is behind | 1.14 | 88 | The port had heard all of it in about 7 s, and not 10 |

I had dropped the old rule that hearing comes first, since one start against eight handshakes a turn seemed to imply it. But a started chat goes on costing.

I had also dropped all excuses for the store's silence. On four crowded cores, the black-box check then had 41 untrue errors, those listed being `store_away`: one call can need a hundred turns.
Now a step of any wait counts for less if its timer was late, down to a quarter. That needs no word from the port.
