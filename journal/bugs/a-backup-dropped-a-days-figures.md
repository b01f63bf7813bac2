# A backup could drop a day's figures

Found by reading, in an independent test of the operator's tools (model-run).

**How it showed.** If a backup ran while the first fold of a day was being carried out, the day before could be missing from devices' histories. Totals were right.

**Cause.** That fold moves the day from a shard to a record of its own. The backup read those records before the move, and the shard after it.

**Fix.** It reads the days last. A day that is in both places counts once.

**Tests.** `test_a_day_that_leaves_its_shard_during_a_backup_keeps_its_figures`.

**Cost.** None.
