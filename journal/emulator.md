# What the emulator costs, and where a layer's time goes

`fifth.toml` keeps 69% of 32 cores busy, and the emulated fleet has a third of that. The question was whether the bench was
measuring itself. At `e50028a`, in cores:

| Dispatchers | Fleet | Engines | `mongod` | Fronts | Clients |
| --- | --- | --- | --- | --- | --- |
| 9.5 | 7.2 | 3.2 | 0.9 | 0.6 | 0.4 |

The clients were too small to be worth changing.

## The profile is flat

Trials ran on "a third": four of `fifth.toml`'s layers with a third of its devices, chats and thinking time, on 14 cores of a shared
machine. A call cost 86 µs there. By `perf`, the interpreter had 52%, the kernel 23%, the experts' arithmetic 11%, and libc, uvloop and picows 10%.
By `py-spy`, the lab's own Python had about a quarter, the real worker's a sixth, and no function of either had over 5%.

Equal runs differed by a fifth and more, so variants ran side by side, each in its own shards of one run, and changed places between runs.
Compare only within a row.

| Variant | Shards each | µs a call, before and after | Mean lag, ms | Kept |
| --- | --- | --- | --- | --- |
| Slots, and a cheaper count of experts | 4 | 90.0, 88.5 | 0.18, 0.17 | Yes |
| Those, and huge pages by `MADV_COLLAPSE` once the devices have joined | 3 | 106.2, 99.2 | 0.23, 0.24 | Yes |
| Huge pages for `malloc` alone, by `GLIBC_TUNABLES` | 2 | 102.8, 98.8 | 0.21, 0.21 | No: Python's own arenas are not covered |
| The same with `PYTHONMALLOC=malloc` and a large `tcache` | 4 | 90.0, 85.3 | 0.18, 0.20 | No |
| Polling once a millisecond | 4 | 90.0, 84.6 | 0.18, 0.37 | No: it also reads calls late |
| What was kept, with a `timerfd` that rings at most every 0.5 ms | 3 | 99.2, 105.0 | 0.24, 0.17 | No |
| The same, every 0.25 ms | 3 | 99.2, 110.2 | 0.24, 0.13 | No |

I had expected 15% from leaner Python, and got 2%, which is within the noise. The gain from huge pages suggests that the time goes on cold memory.
The `timerfd` gives the whole gain back for 0.08 ms of a 17 ms layer, where CPU is what is short.

## The gain, apart

`fifth.toml` on a 32-core AMD EPYC VM that ran nothing else. `e50028a` ran once a seed, and then twice with only the lab changed.
The changed lab also times its calls for the split below. No token was wrong.

| Seed | Fleet, µs a call | Its lag at p99, ms | Tokens/s | Gap, s |
| --- | --- | --- | --- | --- |
| 5101 | 187; then 170, 180 | 2.4; 1.6, 1.6 | 2,656; 2,619, 2,669 | 0.45; 0.47, 0.41 |
| 5102 | 200; then 174, 188 | 2.0; 1.4, 1.8 | 2,554; 2,704, 2,571 | 0.46; 0.42, 0.41 |
| 5103 | 195; then 179, 179 | 1.9; 1.6, 1.5 | 2,670; 2,772, 2,694 | 0.40; 0.39, 0.41 |

A call is 8% cheaper, and the lag a quarter smaller. **The product's figures did not move beyond their noise** (2% more tokens), so later gains
over `e50028a` owe the emulator next to nothing.

## Sharing the cores

The bench pinned each dispatcher and engine to a core, but did not keep other processes off those cores. A pinned process cannot move away, so it
waits. On a third with 11 cores, about as full as `fifth.toml` is, `/proc/PID/schedstat` gave these shares of the time spent waiting for a core:

| The fleet runs | An engine | A dispatcher | A shard | Tokens/s, seeds 11 and 12 |
| --- | --- | --- | --- | --- |
| Anywhere | 10%, 11% | 4%, 5% | 1%, 1% | 3,634, 4,220 |
| Only on the unpinned cores | 4%, 4% | 2%, 2% | 4%, 4% | 3,982, 4,121 |

So the waste is real, but part of it only moves to the shards, and two pairs do not show a gain. On 32 cores, with the rebuilt dispatcher,
a layer of `fifth.toml` took 20.1 ms with the fleet anywhere, 20.5 with nothing pinned, and 18.2 with the fleet on the unpinned cores (one run of 22 s each). So the
bench now keeps it there. **That tenth is the bench's gain, not the product's**, so a release that is compared must get it too.

Every role is also dearer on the full machine. A row cost a dispatcher 226 µs there and 163 on a third, an engine 77 and 58, and the fleet 158 and 121.
Virtual cores that share real ones would explain that; it was not tested.

## A second attempt, of which nothing was kept

With the rebuilt dispatcher, each of `fifth.toml`'s twelve shards uses 0.8 of a core, and calls queue to be read. A change had to gain a tenth
to be kept. Trials ran at `dbd1ca9` on two of its layers, with two shards on five cores of a shared machine, for 10 s each. A shard then has
5,300 calls a second, of 14 pieces each, and a call costs about 95 µs (79 to 113).

| By `perf` | Share | µs a call |
| --- | --- | --- |
| The kernel: a `recv`, a `send` with its delivery over loopback, polling and waking | 21% | 20 |
| The experts' arithmetic | 10% | 10 |
| uvloop, picows and aiofastnet | 7% | 6 |
| **The floor, with these sockets and kernels** | **38%** | **36** |
| The interpreter, with `malloc` and its C modules | 62% | 59 |

The distance is some forty small functions a call, and none has over 5%. With no sockets and no arithmetic, and calls back to back, the same Python takes
24 µs. So over half of its cost seems to be cold caches, which shorter code does little for. The machine has no counters to confirm that.

Each variant ran in one shard and its baseline in the other. The first shard is about 2.5% cheaper whatever it runs, so they changed places between runs.

| Variant | Against | Its gain in µs a call, run by run | Mean |
| --- | --- | --- | --- |
| **Lean worker:** slots, a flag for `closed`, receipts that the collector doesn't track, no `Counter` | Today's | 0.5%, as the second shard | |
| **Lean:** that, a tap that remembers the last live lease ids, and a cheaper count of experts | Today's | 4.3, 7.8, 1.3, 8.8% | 5.5% |
| Far timers in buckets of 4 ms, so that the heap is small | Lean | -2.4, 2.6% | 0 |
| Huge pages once more, at the end of the ramp. It stalls a shard for 40 to 70 ms | Lean | -0.5, 3.6% | 1.5% |
| All frames handled in a batch, 4 ms after the first was read | Today's | 6.5%, as the first shard; lag 0.54 ms, from 0.33 | |
| **Read first:** calls are dated when read, and computed 3 ms later in turns of 0.2 ms | Lean | -1.5, 4.7% | 1.6% |
| **Together:** lean, huge pages again, and read first with 4 ms and 0.3 ms | Today's | 5.4, 9.9, 9.1, 10.3, 6.5, 9.6% | **8.5%** |
| Debian's Python, which is built with profile feedback | Today's | 3.9, 5.2% | 4.6% |
| The shard pinned to a core | Today's | 10.2, 11.4, 12.9% | 11.5% |

Pinning passes the mark and loses all the same. Other processes used that core too, so the shard waited for it 23% of the time instead of 10%, and its lag rose
from 0.42 to 0.65 ms. It may pay where a shard can have a core to itself.

### Does computing hold up reading?

Yes. Proofs are a quarter of the calls and half of the pieces. One call in eight was dated as the dispatcher wrote it and as the shard read it.
This is the wait of calls for sums, in ms:

| A shard's load | Today's: mean; p99 | Together |
| --- | --- | --- |
| Half a core, side by side | 0.41, 0.45; 3.0, 3.9 | 0.31, 0.38; 2.1, 3.0 |
| 0.8 of a core, one shard, in turn | 1.28, 1.11; 14.0, 13.3 | 0.52, 0.61; 6.9, 8.8 |

It is queueing, not stalls: collections, the settling of fates and all other pauses of over 1 ms explain about 0.1 ms of the mean.

So at `fifth.toml`'s load the emulator adds about 1.2 ms to a call before it reads it, and 0.2 ms of lag. Reading first takes 0.6 ms off that, which is 3% of a
layer. Whole runs could not show it: a layer took 17.4 and 18.4 ms before, and 19.1 and 17.8 after. It also takes a hundred more lines, and they were not yet exact.
A call that waits to be computed would have to be caught up before its device's download or slow spell changes, or it would be charged at the wrong rate.

**That left the emulator unchanged.** Not tried: one mapped copy of the weights for all shards. With twelve layers each shard
has 19 MB of its own, which may be part of why a row costs 146 µs there and 110 here.

## A third attempt

On a whole `fifth.toml`, calls [waited 1.8 ms to be read](a-layers-time.md), which is a tenth of a layer. A quicker product would have met the emulator's limit next. So two of the ideas above are now in the bench.
No charge changed. **A release that is compared must get both.**

- **Reading first.** A call is dated when it is read, and computed 2 ms or more later, the nearest device's first. Any other frame on its connection makes it catch up, so their order holds.
  We left the inexactness: a call that is read just before a slow spell or a download begins or ends is charged at the new rate. A device within 4 ms computes at once.
- **Each shard has its own core,** where the bench pins dispatchers.

Variants took turns within one run of `fifth.toml` on 32 cores. Each cell is a layer's ms without; with.

| | Quiet | The host withheld 2 cores | It withheld 2.7 |
| --- | --- | --- | --- |
| Reading first | | 19.5; 19.5 | 20.0; 19.0 |
| A core each | 18.6; 18.3 | 19.5; 18.9 | |
| Standard error | 0.2 | 0.5 | 0.5 |

Reading first saves no CPU. On a rig it cost 4 to 7% more, probably for its many looks at the sockets.

## A pause in every second

A dispatcher tells devices their calls' fates when it has stored its credit, once a second. Each busy GPU then settles some 500 receipts. Real ones do that side by side, in a few milliseconds.
A shard did it for all in a row, which was 8% of its samples, and read no call meanwhile. So calls were hedged, and then left in a clump.
The second attempt had looked for pauses, and found them small. We noticed this one since a row's mean time on [a rig](a-full-machine.md) was 2 to 3 ms above its median.

Now the fates of used calls are settled 16 at a time, behind the calls. A refusal or the connection's end waits for them. Each part is charged as a frame, so no charge fell.
**A release that is compared must get this too.**

| Pairs on that rig: before; after | A row's mean, ms | Its median | Waits at the emulator, ms | Pieces hedged, % |
| --- | --- | --- | --- | --- |
| First | 14.9; 14.1 | 13.8; 13.8 | 0.6; 0.2 | 1.0; 0.8 |
| Second | 15.4; 14.0 | 14.0; 13.7 | 0.7; 0.2 | 1.0; 0.9 |
| Third, beside a test suite | 18.4; 20.6 | 15.9; 15.6 | 1.5; 2.9 | 1.2; 1.1 |

In the third, the changed side had two slow seconds, and took 16 ms in the others. It also lost two earlier pairs, when the rig often stalled at its start, as it did on either side.
The rig's load does not wait for answers, so it overstates what chats lose.

## Splitting a layer's time

[The method](../docs/emulated-fleet.md#a-layers-time) finds the network to the devices as a small difference of two large means, so both must be over
the same calls. The first plan counted replies' calls that were not overdue. But a device can see neither property, and a flag for it would
let a stranger tell replies from trials. So both sides count every call for sums, up to 1 s each.

It was tried on a third, with the counters patched into the old dispatcher and its platoons off. One run each, in ms:

| | In all | Devices | In coordinators | To dispatchers | To devices | Lag |
| --- | --- | --- | --- | --- | --- | --- |
| One machine | 16.9 | 13.1 | 0.9 | 1.7 | 1.1 | 0.2 |
| Four VMs | 28.2 | 15.3 | 2.2 | 6.4 | **3.9** | 0.4 |
| The same, with 5 ms added to all that the fleet's VM sends | 28.7 | 14.0 | 1.4 | 4.2 | **8.8** | 0.4 |

The added delay shows where it should. The first row shows the method's limit: loopback takes microseconds, so its 2.8 ms of "network" are frames
that wait for a busy process to read them.
