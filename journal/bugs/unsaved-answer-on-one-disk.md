# An answer that ended while the store was away was on one disk (partly open)

**Found by** a reading of the request records (model-run).

**How it showed.** In a test, a reply ended while the store was away, and its front never reached the store again. After a publish, its retry at another front got 410.

**Cause.** Only that front's `unsaved` folder had the answer.

**Fix.** The sealed record also goes to the front that was heard last, through an engine. That one puts it on its own disk, says so, and then writes it to the store as its own.
The reply's end waits up to a second for that word.

**What is left.** There is still one copy if no other front of this release answers within that second, or the answer has over 15 MiB, which would hold up the tokens on every
front's link. Its retry is computed again while its version lasts. After that it gets 410 until the front is back. The only other remedy is to end no reply while the store is away,
which would stall every chat in each outage.

**Tests.** `test_an_answer_outlives_a_front_that_dies_before_the_store_is_back`. The first in `tests/open/test_lone_answers.py` is expected to fail.

**Cost.** While the store is away or takes over a second, each answer is on two disks and is written twice, and a reply's end can come a second later. The fronts' news gains two fields, which older releases ignore.
