# `shoal store status` called a shut store serving, and named no way back for a replaced member

Found by an independent test of the operator's tools (model-run).

**How it showed.** While a large `store.sqlite` moved in, the status exited 0 and chats got 503. And when a replaced member
was put back in the settings of a store that was down, the store waited for good, and offered only `force-start`.

**Cause.** The status asked only whether the members commit. A replaced member's log is stale, so it rightly counts as no successor until it is empty.

**Fix.** The store is whole only once clients may log in. The status says to empty the replaced member's folder, which loses nothing.

**Tests.** `test_a_store_is_not_whole_until_the_embedded_one_has_moved_in`, and `test_the_operator_is_told_how_a_member_that_was_replaced_may_come_back`.

**Cost.** None.
