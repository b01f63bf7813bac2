# An answer that ended while the store was away was on one disk (partly open)

**Found by** a reading of the request records (model-run).

**How it showed.** In a test, a reply ended while the store was away, and its front never reached the store again. After a publish, its retry at another front got 410.

**Cause.** Only that front's `unsaved` folder had the answer.

**Fix.** The sealed record also goes to the front that was heard last, through an engine. That one puts it on its own disk, says so, and then writes it to the store as its own.
The reply's end waits up to a second for that word, and then [asks the next](second-copies-that-failed.md).

An answer of over 15 MiB would hold up the tokens on every front's link, so it goes a part of 1 MiB at a time, each once the last is safe. Its head goes last,
since a head without its parts would keep a later attempt's answer out of the store.

**What is left.** There is still one copy if no other front of this release answers within a second, or before the deadline. Its retry is computed again while its version lasts.
After that it gets 410 until the front is back. No fix is possible while chats must finish without the store. A front that reaches neither the store nor another front can put
the answer nowhere but on its own disk, so it either ends the reply with one copy, or does not end it. With a single coordinator, that is every chat in each outage of the store.

**Tests.** `test_an_answer_outlives_a_front_that_dies_before_the_store_is_back` and the next two. `test_limits_of_retries.py` shows that the case without a fix gets 410, and no second answer.

**Cost.** While the store is away or takes over a second, each answer is on two disks and is written twice, and a reply's end can come a second later,
or one later for each part. The fronts' news gains two fields, which older releases ignore.
