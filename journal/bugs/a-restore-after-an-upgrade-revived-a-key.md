# A restore straight after an upgrade revived a revoked key

**Found by** a model-run tester, with `restore_after_upgrade_revives_key`.

**How it showed.** A key was revoked under 0.3.1. After `upgrade`, the restore of an older backup and `reinstate --all`, it got 200.

**Cause.** Only a running steward gave such keys their entries in the log of endings.

**Fix.** The upgrade writes them, to the store's log and to its own folder, before it raises the format.

**Test.** `test_a_restore_straight_after_the_upgrade_revives_no_revoked_key` in `tests/upgrade/test_endings.py`.
