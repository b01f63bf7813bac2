# An id got 410 though it had never run

**Found by** an independent test of the engine (model-run).

**How it showed.** A request got 429 at an engine's door, a version was published, and the retry that it was told to make got 410.
So did requests whose schemas took 21 s to compile during a publish.

**Cause.** An id is bound before the door is asked, and stayed so. Its version was chosen before it was prepared, and not looked at again.

**Fix.** The version is read again after preparing. An attempt that is refused before any token makes its binding void, and a void id is
free. So that this never gives a second answer, a retry that finds no checkpoint first confirms the binding, and only one of those two
writes can win. Nothing is made void beside a front of another release, which confirms nothing.

**Tests.** `test_an_id_that_was_refused_at_the_door_outlives_its_version`, `test_an_id_that_a_retry_runs_stays_bound_when_its_first_attempt_is_refused`
and `test_an_id_is_not_bound_to_a_version_that_went_while_it_was_prepared`.

**Cost.** A read and a write for such a refusal, and for an id's first retry without a checkpoint. A binding gains a field. Older releases answer a void id with 410.

**Later**, an independent test of the request records (model-run) found that six ids of six stayed bound after 503 `store_away`, since their writes took effect once the store was back.
A front now remembers each binding whose write or voiding failed or was abandoned, up to 50,000, and makes it void when it can. A retry that loses
the race with that binds the id anew, in place of a 429. The tests are `test_an_id_that_no_engine_got_is_freed_once_the_store_is_back` and the next.

A reading of that fix (model-run) found that the front forgot them when it stopped or died. Each is now also a line in `<dir>/unsaved/unwanted` before its client hears
of the refusal, and the next process goes on from there. That costs one append to a file, for which the refusal [waits at most 50 ms](what-held-a-fronts-loop.md).
With the store's members paused and the front then killed, six ids of six had stayed bound, and now all are free. The tests are `test_an_id_that_waits_to_be_freed_outlasts_its_fronts_process` and the next.

**What is left.** An id that was refused at the door by an earlier release, or beside one, stays bound. It gets 410 once its version has retired, or the upgrade has changed its kind of reply.
No fix is possible. Such a release leaves the same records of a refused id as of one whose front was killed after its first tokens and before its first checkpoint: a binding, and nothing else.
To run the one would give the other a second answer. Its test was [deleted](../admitted.md#tests-that-were-turned-round-or-loosened) with rolling upgrades from 0.2.0.
The same holds, for the same reason, until a front that refused an id while the store was away reaches the store again. The third test shows that.

A version could also [retire under a retry](version-retired-under-a-retry.md).

Two [overlapping attempts](overlapping-refusals-left-an-id-bound.md) that were both refused left it bound too.
