# A repair took a stale twin, and lost credit (open)

**Found by** a model-run tester of [the fix for a damaged twin](a-damaged-twin-stopped-all-credit.md), which made it.

**How it showed.** After a fold of 2,472 pieces, one bit of the twin's key in SQLite's index was damaged. The next fold, to 4,956, passed over the twin. Then one bit of the shard was damaged. The repair said that the store had a second copy, and the ledger was back at 2,472.

**Cause.** A fold assumes that a twin which it can't read stays damaged. But with only its index entry damaged, the salvage keeps the old row, and `_take_twins` trusts it.

**Why the earlier fix stays.** Without it one damaged bit stops all credit. This takes two.

**Fix to try.** Take a twin only as one more lower bound in `_rebuild_shards`, and let every repair rewrite a twin that is behind its shard. Nobody has tried it yet.

**Test.** `test_a_repair_trusts_no_twin_that_a_fold_has_passed_over` is expected to fail. It puts the old twin back by a write.
