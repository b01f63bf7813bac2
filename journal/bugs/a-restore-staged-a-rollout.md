# A restore turned a rollout into a staged version

**Found by** following an untried lead in a review of the code (model-run).

**How it showed.** A version was staged and withdrawn before the backup, and published in earnest after it. A restore during that rollout left the version staged, so it would never serve. We saw this in the restored records, not on a running cluster.

**Cause.** A restore takes later publishes from the coordinator's folder. It rewrote the version's record only if one of the two states was staged, so the backup's old word to stage stood. Where it did rewrite the record, it dropped the calibration.

**Fix.** It always rewrites that record, and keeps the backup's calibration.

**Test.** `test_a_restore_does_not_stage_a_rollout_whose_version_was_staged_once_before` in `tests/store/test_undoing.py`.

**Cost.** None.
