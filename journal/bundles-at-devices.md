# A drafted bundle's time at the devices

## The problem

In the main job a token and its drafts, 3.3 rows on average, spent 20 ms of each layer at the devices on one machine, and 28 to 31 [at full size](where-the-time-goes.md). An idle row takes 10.
A GPU computes a row in 1.2 ms and sends its sum in 1.5, and it computed a whole call before it sent any of it.

**All devices and drafts here are emulated.** *Virtual* figures are from `benchmarks.dispatch.bundles`: the real dispatcher under a fixed load of 6,500 reply rows and 10,000 prompt rows a second, one run of 4 s each.
Its *hops* are random waits that are added to each call. We tuned on seed 1, and on the family's seeds 1 to 6.

## The limit

`benchmarks.dispatch.bundle_limit` gives a layer's 33 GPUs to a planner that knows every queue and tries every split. It is the best that we found, and no proven bound. Cells are ms, and calls a bundle.

| Reply rows a second | A call for each row | Whole calls: a few; one | Row by row: a few; one |
| --- | --- | --- | --- |
| 100 | 11.4; 3.3 | 11.8 in 1.9; 14.7 | 10.9 in 1.8; 12.3 |
| 4,500, about the main job's | 13.6; 3.3 | 15.2 in 1.7; 18.4 | 14.0 in 1.8; 15.7 |
| 6,500 | 14.5; 3.3 | 16.5 in 1.7; 19.6 | 15.0 in 1.8; 16.7 |

So 10 ms is out of reach, since the nearest GPUs' uplinks are full and replies need ten to fourteen of them. **Sending row by row hardly lowers the limit. It makes few calls nearly as good as many,** and calls are what a dispatcher is short of.

## What changed

1. **Early sums.** A device sends each row's sum while it computes the next. [The protocol](../docs/protocol.md#early-sums) has the frame.
2. **A bundle has calls of its own.** Two bundles of one tick often shared a call, so the first waited for all of the second's rows. The second then often needed another call anyway. Lone rows still share, and so does all that goes next door.
3. **A bundle has its own prices.** On a crowded network it had a lone row's, whose queues weigh little so that strangers' rows meet. Now its queues keep their weight, and it mostly takes one call once the network is crowded or the core is filling.

### Each by itself, on sockets

This is `real-chat-drafted-small.toml` on 32 cores, with seeds 94101 to 94103. Variants took turns of 2 s within each run, so they met the same fleet. Dispatchers' cores were 0.86 to 0.94 full.
A bundle's time is from its tick to its answer. Rates are of all four layers. In these runs the thrifty prices held at all times, and for lone rows too.

| | A bundle in each run, ms | Calls a bundle | Bundles a second | Prompt rows a second |
| --- | --- | --- | --- | --- |
| Before | 26.6; 23.3; 23.3 | 1.37 | 6,750 | 20,000 |
| Early sums | 25.1; 21.3; 21.9 | 1.12 | 7,320 | 19,200 |
| And no price that draws a bundle into another's call | 24.4; 21.7; 21.4 | 1.37 | 6,970 | 18,600 |
| And never one call for two bundles | 23.2; 20.4; 21.0 | 1.71 | 7,150 | 17,000 |
| **And the thrifty prices** | 22.9; 20.7; 21.0 | 1.02 | 7,130 | 20,300 |
| Before, as on a crowded network | 28.5; 25.9; 27.3 | 0.84 | 6,000 | 24,800 |
| The first two changes, as on a crowded network | 24.3; 23.1; 23.5 | 1.01 | 6,630 | 23,500 |

The second change alone took a ninth of the prompts, through its calls' CPU, and the third gave that back. The old crowded prices still read more prompts, at 2 to 6 ms a bundle.

### Together

The same scenario, cut to 25 s, ran alternately without and with the three changes (`323f42e5`), on seeds 94401 to 94403. No request was refused, and no promise broke. We did not count the long prompts that never began.

| | Without | With |
| --- | --- | --- |
| At the devices, ms | 21.1; 19.9; 19.7 | 17.8; 17.0; 16.7 |
| A layer, ms | 28.7; 26.3; 25.9 | 25.9; 24.8; 23.7 |
| p99 gap, ms | 64; 56; 56 | 57; 56; 54 |
| Work a second | 9,652; 9,851; 10,272 | 9,480; 10,387; 10,233 |
| Calls, in thousands | 519; 505; 559 | 434; 483; 477 |
| Long prompts' first token at p99, s | 23.8; 25.7; 23.8 | 25.8; 25.2; 26.6 |

On six new fleets of the family (94201 to 94206, virtual, two bundles a tick), a bundle took 3 to 9% less, for -2 to +2% calls. On one of them, a prompt's bundle took 375 ms in place of 265.
With the real engine and drafts before them, work changed by -2 to +5%, and the median gap by -14 to +15%.

Five of them also ran on sockets, once each way, on five cores that their host kept taking away. Only in one pair did neither run lose over 20 s of CPU: there a layer fell from 17.2 ms to 14.8, and work rose by 11%.
Of the other four, one was level, and in two the worse run had lost far more CPU. In the last both lost over 100 s, and the new code did 22% less work. No promise broke in any.

## Why a frame of its own

| Design | Why not |
| --- | --- |
| A call for each row | It needs no protocol, and old workers would gain too. But taking a result costs the dispatcher 40 µs, and an early sum 4. With 2 ms of hops it was no quicker: 20.0 ms against 19.7, for 36% more calls in all (virtual) |
| One result in WebSocket fragments | Dispatchers already take those. But neither aiohttp nor a browser can send them, a relay joins them, and no heartbeat could pass them |
| Use each sum as it comes | A bundle waits for its last row anyway. Joining the bytes first leaves checks, fences, tickets and credit untouched |

A connection holds the early sums of one call, and at most one for each row but the last. Any other costs points.
The dispatcher asks for them, and only where its estimates say that they are quicker, so it always knows which time to expect. Prompts' batches don't, since their rows share most experts. The browser does not offer them.

### The real worker

`benchmarks.worker.row_by_row` times the worker's own line and host, with full-size experts on four shared cores. Cells are medians in ms, whole and then row by row, from three runs.

| Rows; experts a row; Mbit/s | | | |
| --- | --- | --- | --- |
| 4; 8; 20 | 61.9; 43.7 | 60.8; 42.3 | 63.5; 45.7 |
| 2; 2; 20 | 19.7; 17.8 | 18.9; 17.7 | 19.6; 17.9 |
| 4; 8; 100 | 35.4; 33.7 | 38.9; 38.5 | 42.0; 39.9 |
| 4; 2; 100 | 17.3; 13.0 | 15.1; 11.9 | 25.5; 28.9 |
| 2; 2; 100 | 11.1; 11.5 | 7.6; 6.1 | 11.9; 13.4 |

It gains clearly where sending takes about as long as computing, as on the emulated GPUs. At 100 Mbit/s these cores' noise is as large as the gain.
Four rows with the same eight experts took 36.8 ms row by row and 16.1 whole, which is why the dispatcher counts the shared experts first.

A small call is computed in the event loop, and would have held up the sum before it. So while a frame is ready to leave, all but the smallest go to the thread.

**No GPU has run this.** [On an H200](arithmetic.md) a call costs about 55 µs beside its products. Each row would now pay up to that, and the emulator charges none of it. A quicker GPU gains less.
The emulator also writes a call's frames together, so only a paced run pays for a wake-up between them.

## What failed

All are virtual, with early sums and 2 ms of hops. The planner as it was took 19.7 ms.

| Tried | ms | |
| --- | --- | --- |
| Count no row as later than its bundle already is | 19.7 to 20.3 | In a model with known queues it gained 2% |
| Weigh queues two or three times as much | 19.7 to 20.1 | Replies touched more GPUs, and prompts took up to 40% longer |
| Smooth a queue's estimate over its answers | 19.7 | |
| Give the planner each GPU's true speeds | 19.8 to 20.4 | A learned round trip includes its usual queue, which works as a price on the nearest |
| Keep compact proofs from teaching the time of a sum | Level | Far GPUs' sums had been learned as 0.25 ms, and were then about 1.0. Prompts took 19% longer |
| Hedge 4% of calls, with whole calls | 20.3 against 20.2 | Hedges cost a bundle 0.45 ms in all |
| The thrifty prices at all times, without hops | 17.8 against 16.5 | So they follow the strain |

We had guessed that replies wait behind prompts and proofs on a starved machine. With dispatcher and emulator each stopped 40% of the time, the last call of a bundle queued for 0.7 ms of 54 (virtual). The stops themselves were most of it, and calls that several bundles shared came next.

## What stands in the way

Without hops a bundle takes 14.4 ms at 4,500 rows a second and 15.6 at 6,500 (virtual, seed 94301), and 17.4 at 6,500 on the fleet of seed 94302. That is 1.05 to 1.2 times the limit.

- **A sum's 19 kB, and the round trips.** With 2 ms of hops, a bundle's last call spends 9.4 ms on its trip, 4.4 computing and sending, 1.4 in a queue and 1.1 in jitter. The rest is hops and hedges.
- **The dispatcher's core.** In the model one call a bundle costs 2 ms over three, and a full core can afford only one.
- **Checks are as long as the fleet is full.** A reply's takes 0.18 s with no prompts, and 0.40 s with them, or 0.77 at p99. Batches of proofs that never grow made that 0.27 s, but cost 31% more calls and 9% of the rows. We left them.
