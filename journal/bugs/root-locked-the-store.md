# A repair that root ran locked the coordinator out

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** An older `store.sqlite` was put in place, and root ran `shoal store force-start`, which exited 0. The coordinator, which has a user of its own, then gave `store_away` for good.

**Cause.** The command made `store.sqlite-count` and `store.sqlite-turn`, for root alone.

**Fix.** Root makes those two for the owner of `store.sqlite`, as SQLite does with its own. A restore makes the store itself, so it still needs the coordinator's user, as the manual says.

**Cost.** None.

**Test.** `test_what_root_makes_beside_a_users_store_is_that_users`.
