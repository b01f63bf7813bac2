# A damaged twin stopped all credit

**Found by** a model-run tester, with `damaged_twin_stops_all_credit`, within an hour of the change that keeps each shard twice.

**How it showed.** One bit of a shard's second copy was damaged, and every shard was sound. From that shard's next fold on, nobody's credit could be read until a repair.

**Cause.** A fold reads the twin before it writes it. That raised, so the head kept its fold, which every reader must finish first.

**Fix.** A fold passes over a damaged twin, and a repair copies it afresh from its shard.

**The fix alone would have lost credit.** A repair takes a damaged record from the backup if that has the very same write. Folds have passed that twin by since, so it would have come back sound and stale, and stood in for its shard at the next damage. A repair now [trusts no twin alone](a-stale-twin-lost-credit.md), and rewrites a stale one.

**Test.** `test_a_damaged_twin_stops_no_fold_and_never_comes_back_stale` in `tests/repair/test_credit.py`, on both stores.

**Cost.** Until the repair that shard has one copy. Backups fail meanwhile, and name the repair.
