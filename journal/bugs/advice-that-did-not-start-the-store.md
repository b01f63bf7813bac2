# The advice after a move that was given up did not start the store

Found by an independent test of the operator's tools (model-run). It was never released.

**How it showed.** After `shoal store replace`, the new machine never came, and all restarted with the old settings. The store waited, and said to empty the old member. That destroyed a copy, and the store still waited.

**Cause.** An empty member [succeeds a silent one only if the others' settings have had that one](a-replaced-member-returned-empty.md). The advice did not ask.

**Fix.** It is given only where it works. Otherwise it is to start an empty member at the awaited address, and then to run `replace`. With real members that brought the old one back, with its data.
The wait itself is right: the awaited member may have gained its vote in a configuration that an old disk has forgotten.

**Tests.** `test_the_operator_is_told_how_a_member_that_was_replaced_may_come_back` in `tests/store/test_gate.py`.

**Cost.** None. If nothing can run at that address, only `force-start` is left.
