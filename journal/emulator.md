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
