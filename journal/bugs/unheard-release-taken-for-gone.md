# A front that had just started took the old release for gone

**Found by** a reading of the request records (model-run). It was in no release.

**How it showed.** In a test, a front that had heard its own engine, but not yet an old coordinator's, bound an id under revision 2, which the old front refuses for good.
It also gave 410 to a changed request that the old front had answered a moment before. Earlier releases store an answer up to half a second after its reply.

An independent test of mixed releases (model-run) once saw an answered id get 410. That run was not kept, so we don't know that this was its cause. A second such test saw it too, where a front of 0.2.0
was killed in the second of its answer, before storing it. No later release can mend that.

**Cause.** Only engines that had reported counted as another release.

**Fix.** An engine that was never heard counts as old. A changed request gets 410 only if every front in the map was known to be of this release before its answer was looked for.
So that a dead coordinator of this release doesn't pass for an old one, heartbeats and the map say each coordinator's revision.

**Tests.** The last two in `tests/front/engines/test_upgrades.py`, and `test_the_map_has_the_revisions_that_coordinators_say`.

**Cost.** The heartbeat and the map gain a field, which older releases ignore. While two releases serve, an id from a third gets 503 where it got 410.
