# An answer that ended while the store was away was on one disk (partly open)

**Found by** a reading of the request records (model-run).

**How it showed.** In a test, a reply ended while the store was away, and its front never reached the store again. After a publish, its retry at another front got 410.

**Cause.** Only that front's `unsaved` folder had the answer.

**Fix.** The sealed record also goes to the front that was heard last, through an engine. That one puts it on its own disk, says so, and then writes it to the store as its own.
The reply's end waits up to a second for that word, and then [asks the next](second-copies-that-failed.md).

An answer of over 15 MiB would hold up the tokens on every front's link, so it goes a part of 1 MiB at a time, each once the last is safe. Its head goes last,
since a head without its parts would keep a later attempt's answer out of the store.

**What is left.** There is still one copy if no other front of this release answers within a second, or before the deadline. Its retry is computed again while its version lasts.
After that it gets 410 until the front is back. The one copy can't be helped while chats must finish without the store. A front that reaches neither the store nor another front can put
the answer nowhere but on its own disk, so it either ends the reply with one copy, or does not end it. With a single coordinator, that is every chat in each outage of the store.

**Tests.** `test_an_answer_outlives_a_front_that_dies_before_the_store_is_back` and the next two. `test_limits_of_retries.py` shows that that case gets 410, and no second answer.

**Cost.** While the store is away or takes over a second, each answer is on two disks and is written twice, and a reply's end can come a second later,
or one later for each part. The fronts' news gains two fields, which older releases ignore.

## Keeping the version

The 410 can be helped. We had the leader's planner count a version as busy for a day after a coordinator that served it fell silent. In virtual time the old version then stayed for the ten minutes that we ran. The next leader retired it at once, so the hold would have to be in the stored state, with a clock.

It was not kept. The leader can't tell a coordinator that was cut off from one that died, or was taken out. So after any of those, a publish would leave the old version for a day in every engine's memory, on every disk, and on the devices, which a fleet with room for one version can't bear. That is reasoned, and not measured.
Left to try: keep only its files, as retired slices are kept, and load it again when a retry asks. The test is in `tests/open/test_charges.py`.
