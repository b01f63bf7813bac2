# A paused restore wrote over a store in use

**Found by** a reading of the restore (model-run). It was shown on a store in memory, not on real programs.

**How it showed.** A restore was paused, a second one finished, and a coordinator served. When the first went on, it suspended a reinstated key, lowered the leader's epoch or replaced the mark, and only then failed.

**Cause.** A try rewrites those records if an earlier try left them. Unlike its inserts, that did not depend on its claim.

**Fix.** It reads the record, checks that the claim is still its own, and writes only over the revision that it read.

**Test.** `test_a_paused_restore_changes_nothing_in_a_store_that_another_has_finished` in `tests/store/test_restores.py`.

**Cost.** None: the claim's read takes the place of a second read of the record.
