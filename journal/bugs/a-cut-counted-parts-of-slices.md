# In a cut, parts of slices counted as room

**Found by** an independent test of [the fix for cuts](a-cut-left-new-devices-without-slices.md) (model-run).

**How it showed.** The leader's side had three devices of 1.5 slices each, for a model of four. It could not serve, and the far side's new devices got no slices, so both sides failed.

**Cause.** `Roster.has_room_at` added up budgets.

**Fix.** It asks the packing that the market itself places slices by.

**Test.** `test_room_on_the_leaders_side_counts_in_whole_slices`.
