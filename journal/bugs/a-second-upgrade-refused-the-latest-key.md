# A second upgrade refused the latest admin key

**Found by.** an independent test of upgrades (model-run).

**How it showed.** The key was rotated by 0.2.1 before an upgrade, and again after going back. At the next upgrade the coordinator called its secret outdated, and exited.

**Cause.** The folder and the store remembered the first key, and no file of 0.2.1 names a key that it replaced.

**Fix.** The folder's mark shows which release served last. If that was 0.2.1, and the key is one that the folder has never had, the earlier keys are noted as replaced, in the folder and in the store.

**Tests.** `tests/upgrade/test_old_releases.py`.
