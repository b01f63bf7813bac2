# A fleet with room left a slice uncovered, and rollouts never ended

**Found by** an independent test of leases, credit and the market, and one of the operator's tools (model-run).

**How it showed.** In four ways, each for good. One worker left while a rollout waited, and two others stayed on the version that could not serve. Two cells each lacked one slice. A version with slices twice as large got no holder in a fleet with 2.3 times the room. A rollback was refused room by a model that the fleet could no longer hold.

**Cause.** The last holder of any slot was priceless, also in a version or a cell that served nobody. A move gave up exactly one slice. A rollout waited for every cell.

**Fix.** A move may give up several slices. After each review, if one cell of each layer is not supplied, `market/cover.py` packs one copy of the serving version into the proven devices, and takes room from whatever else they hold. If that version does not fit and the wanted one does, it packs that. For a rollout it packs both, and never takes the serving version's last holder. A version takes over with one whole cell a layer once the fleet has no more to give.

The first try packed by best fit alone and guarded the new version's last holders too. Of 1,500 drawn fleets, four that were full to the brim then never ended their rollouts. With a second order of packing, and without that guard, none is left. Packing is still a heuristic, so with slices of several sizes such a fleet can exist.

**Test.** `tests/market/test_cover.py`. Its property draws fleets, sizes, cells and versions, and tells what fits by trying every way. 104 of its 150 draws failed before.

**Cost.** A second cell, or a version that drains, can lose its last holder to the serving one. While a slice has no holder, each review goes once more through the devices.

**What is left.** Nothing is packed for a version that only finishes its chats. A later test (model-run) had two cells a layer and twelve
workers, of which nine can hold one cell of both versions. After a rollout it replaced two workers, and a reply of the old version
still waited for its slice 45 s later. With one cell a layer, the reply went on while all twelve were replaced in turn.

## Both were mended later

A version that only finishes its chats is now the last of the aims: it gets room from second cells and spare holders, and never takes a last holder from another version.

When both orders of packing fail, `market/exact_fit.py` tries every way with a table over the counts of the rarer sizes. For 960 slices of two sizes on 381 devices without a spare byte,
that took 8 ms (one run). Packing is NP-hard, so the table is bounded: 1,420 slices of four sizes are past the bound, and there only the two orders are tried.

**Tests.** The last four in `tests/market/test_cover.py`. **Cost.** That time, once for each state of a fleet that lacks a holder and is nearly full.
