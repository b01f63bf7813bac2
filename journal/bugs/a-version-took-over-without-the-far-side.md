# A version took over without the far side of a cut

**Found by** an independent test of [the books for each side](a-cut-left-new-devices-without-slices.md) (model-run).

**How it showed.** A rollout rightly waited for the far side of a cut. Then that side's dispatcher restarted, or the store was away for 13 s. The new version served at once, and every far chat got 503.

**Cause.** The far side's books end with its last link. A side without books counted as one that does not serve.

**Fix.** No version takes over for a minute after the far side last served, or after this leader first heard of it. Time without the store does not count.

**Test.** `test_no_version_takes_over_while_a_far_side_that_served_is_briefly_unheard`.

**Cost.** In a cut, a rollout may wait a minute for a side that will not serve.

**Later.** In a cut's first 10 s or so, the far side has not yet spoken, and a rollout that ended just then did not wait. Now it waits for any dispatcher that fell silent within a minute.
One whose heartbeats in the store have stopped is not awaited, so a dead coordinator holds a rollout up for only about 4 s.
