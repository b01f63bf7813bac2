# A repair took a stale twin, and lost credit

**Found by** a model-run tester of [the fix for a damaged twin](a-damaged-twin-stopped-all-credit.md), which made it.

**How it showed.** After a fold of 2,472 pieces, one bit of the twin's key in SQLite's index was damaged. The next fold, to 4,956, passed over the twin. Then one bit of the shard was damaged. The repair said that the store had a second copy, and the ledger was back at 2,472.

**Cause.** A fold assumed that a twin which it can't read stays damaged. But with only its index entry damaged, or only its key in MongoDB, the repair finds the old row sound, and it trusted that.

**Fix.** A lost shard is always added up again, and its twin is only one more lower bound beside the days, the runs and the backup. If the fold under way has yet to reach the twin, the other bounds leave that fold's part out. A twin's counts for its day are dropped if a day's record has them.
The report says "a second copy" only if no other sum beats the twin, no later day is recorded, and neither the twin nor the index was damaged. Otherwise it gives the words of a shard that was added up again, with its devices.
Every repair also rewrites a twin that differs from its shard, unless the fold under way is about to. That replaced two rules: one that mended a lost twin, and one that kept a backup's twin out.

**What remains.** Both copies were damaged here, so [the manual's limit for that](../../docs/repair.md#what-a-damaged-record-costs) applies. If the ledger has forgotten a run and no backup is from the last day, the shard's last day can be short. The repair says so. A twin that was unreadable only for a while, as on one member of MongoDB, leaves no sign but the other sums.

| Not taken | Why |
| --- | --- |
| The fold deletes a damaged twin and writes it anew | MongoDB refuses every call on a record whose keys differ, and SQLite can't reach a row that its index has lost |
| A twin's key has its serial, so that no fold needs the last one | It would make this case exact. It changes the stored format, and adds a scan and a delete to each shard's fold |

**Tests.** In `tests/repair/test_credit.py`, from `test_a_repair_trusts_no_twin_that_a_fold_has_passed_over` on. One damages a real index entry. One tries a twin of every age in a ledger of three days, and one stops a fold at each of its calls.

**Cost.** The repair of one shard now reads the last day's runs, as that of a shard without a twin always did.
