# In a cut, parts of slices counted as room

**Found by** an independent test of [the fix for cuts](a-cut-left-new-devices-without-slices.md) (model-run).

**How it showed.** The leader's side had three devices of 1.5 slices each, for a model of four. It could not serve, and the far side's new devices got no slices, so both sides failed.

**Cause.** To judge whether its own side could serve alone, the market added up budgets.

**Fix.** At first it counted whole slices. Now each side has books of its own, and the question is gone.

**Test.** `test_each_side_is_covered_as_far_as_its_own_devices_go`.
