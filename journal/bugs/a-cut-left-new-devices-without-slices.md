# A cut left new devices without slices

**Found by** an independent test of earlier testers' leads (model-run).

**How it showed.** The coordinators were cut from each other, and all reached the store. The leader had no dispatcher.
Chats went on until the volunteers were replaced by new ones, and then got 503 until the cut ended.

**Cause.** Only the market gives out new slices, and it had no link to those dispatchers. On a tie [the lead does not move](cuts-that-move-no-lead.md), and a stand-in only confirms what a device has.

**Fix.** Beyond a cut, the stand-in passes reports and grants through the store (`market/detour.py`). A steward also starts one when the leader's heartbeat says that it is not reached.
Until the market answers, the stand-in confirms as before, so a leader of an earlier release does no harm.

**Rejected.** A market on each side would fight over devices that reach both. Moving the lead can't help if each side has layers of its own.

**The first fix caused a bug,** which an independent test of it found (model-run). When two sites were cut apart with their devices, the market counted the far holders, and left its own side uncovered.
The second fix took the way through the store only if the leader's side could not serve alone. That left the far side's new devices idle whenever it could.

**The third fix** gives the far side books of its own (`market/far_market.py`). Both markets run in the leader, so they don't fight: a device that the near one hears is a guest of the far one, which counts it and never moves it.
They share the bars, and the serial numbers by which a device ranks its grants.

**Tests.** `tests/market/test_detours.py` and `tests/market/test_far_market.py`.

**Cost.** During such a cut, each dispatcher beyond it costs the store up to ten writes a second. Every steward reads one more record each 3 s. While a dispatcher is missing, the leader scans the store once a second.
Each side paces its downloads as if it had the origins to itself. A rollout waits for the slower side.

**Still open.** In a cut into three or more sides, the far ones share their books. Their new devices get slices, but one side's holders can hide a gap on another.
