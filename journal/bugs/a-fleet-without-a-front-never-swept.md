# A fleet without a front never swept the store

**Found by** a model-run tester, with real processes.

**How it showed.** The fleets were `eu` and `us`, and the store's small third member was left in `main`. No sweep ever ran. By reading, no answer, job or file would have been deleted, and uploads would have ended in 413.

**Cause.** The first fleet that is not away does the chores. A steward keeps its fleet live, but only fronts sweep. A job's keeper was chosen in the same way. The tester left a fleet only a dispatcher's coordinator, and its jobs expired beside an idle twin.

**Fix.** For both, a fleet whose card lists no front comes last. A fleet also counts as stalled after 15 s without a live front or engine.

**Test.** `tests/front/fleets/test_no_front.py`, and the last of `tests/steward/test_cards_of_a_leader.py`.

**Runs.** The tester's script for sweeps passes. The one for jobs failed with the first change alone. With both it failed once and passed once, after 75 s of a deadline of 100, at a load of about 100 on eight cores. A leader counts at most 1 s for each round, so slow rounds are the likely cause. The failed runs' logs were not kept, so that is not shown.
