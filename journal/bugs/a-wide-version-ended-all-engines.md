# A wide version that could not load ended all engines

**The problem.** An engine crashed if the trunk's process ended while it waited for a version. Say a narrow model serves, and a wide one is published that does not fit the memory. The trunk is killed at each try, and every engine of every coordinator went with it, again and again. Before the trunk had its own process, only the first engine loaded a wide model. We found this by reading, and a trunk that fails each load showed it.

**The fix.** Such an engine has lost nothing, since no pass of its has been in that trunk. So it logs the failure and asks again, as it does for a damaged file. The supervisor's backoff paces the tries. Waiting inside the load would have been shorter, but versions load one after another, so it would have held up the operator's next publish.

**That left a wide version that serves exposed,** since one process held both. Catching errors in the load would not help against the kernel's killer, a crash in a driver or a load that holds Python's lock.
So each version now has its own process, and the supervisor passes each engine's hello to it. While it loads, it offers itself to the killer, which would otherwise take the larger one that serves.
That deleted the process's tables of versions and their turns. A retired version's process ends, so all its memory returns. The price is that two versions' threads compete during a rollout.

## Found beside it

- **Engines could not start under `ulimit -v` or `-f`,** which count a sparse arena whole. Growing it on demand would need a protocol for remapping, and would end in a crash at the limit. So an arena is cut to a third of the addresses that are left:
  first its slots, each of which brings a spare page, and then its KV cache. Each page then counts for more of the engine's budget, so admission needed no change. A narrow trunk uses no file if that would be too large.
- **"Error in sys.excepthook"** came each time an engine crashed with sockets open, as the interpreter took them apart. A crashed role now ends at once.
- **A position beyond a chat's pages was no longer refused by any backend.** A slot's table still named the pages of its last pass, so such an order would have written into another chat's. No engine gives one. Tables now have an end mark.
- **A core dump filled the memory.** Linux makes every page of a sparse memory file real as it dumps it: an untouched 300 MB became 300 MB of memory and as much of core. An engine of Granite maps 52 GB. Arenas are now left out of dumps.
- **No test needed the wait for an abandoned order.** The tests of orders passed without it, since a late order was seldom overtaken. One now holds back just those that rest on a lie.
- **"What lies beyond a position changes no bit" holds only for finite scales.** The C kernels multiply up to 15 stale scales by a weight of zero, and pages are no longer cleared. Spoiling free pages with NaNs showed it. We found no way for a real scale to be infinite, since sums are bounded integers and each layer's input is normalized. So the kernels are unchanged.
