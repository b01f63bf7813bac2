# A wide version that could not load ended all engines

**The problem.** An engine crashed if the trunk's process ended while it waited for a version. Say a narrow model serves, and a wide one is published that does not fit the memory. The trunk is killed at each try, and every engine of every coordinator went with it, again and again. Before the trunk had its own process, only the first engine loaded a wide model. We found this by reading, and a trunk that fails each load showed it.

**The fix.** Such an engine has lost nothing, since no pass of its has been in that trunk. So it logs the failure and asks again, as it does for a damaged file. The supervisor's backoff paces the tries. Waiting inside the load would have been shorter, but versions load one after another, so it would have held up the operator's next publish.

**What remains.** If a wide version serves, a second that kills the trunk ends that one's engines too, as it ended its engine before.

## Found beside it

- **A core dump filled the memory.** Linux makes every page of a sparse memory file real as it dumps it: an untouched 300 MB became 300 MB of memory and as much of core. An engine of Granite maps 52 GB. Arenas are now left out of dumps.
- **No test needed the wait for an abandoned order.** The tests of orders passed without it, since a late order was seldom overtaken. One now holds back just those that rest on a lie.
- **"What lies beyond a position changes no bit" holds only for finite scales.** The C kernels multiply up to 15 stale scales by a weight of zero, and pages are no longer cleared. Spoiling free pages with NaNs showed it. We found no way for a real scale to be infinite, since sums are bounded integers and each layer's input is normalized. So the kernels are unchanged.
