# A version took over without the leader's side of a cut

**Found by** an independent test of [the fix for the far side](a-version-took-over-without-the-far-side.md) (model-run).

**How it showed.** In a cut, a rollout rightly waited, as the leader's side had no room. Then the leader's dispatcher restarted. The new version served within 4 s, and every chat on that side got 503.

**Cause.** Only the far side was awaited. Once the leader's side stopped serving, the far devices alone decided.

**Fix.** Either side is awaited for a minute after it last served, or after this leader first heard of the cut. While one book holds both sides, neither counts as serving.

**Test.** `test_no_version_takes_over_while_the_leaders_side_is_briefly_out_of_service`.

**Cost.** In a cut, a rollout may wait a minute for a leader's side that will not serve.
