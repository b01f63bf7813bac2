# A second upgrade refused the latest admin key

**Found by.** an independent test of upgrades (model-run).

**How it showed.** The key was rotated by 0.2.1 before an upgrade, and again after going back. At the next upgrade the coordinator called its secret outdated, and exited.

**Cause.** The folder and the store remembered the first key, and no file of 0.2.1 names a key that it replaced.

**Fix.** The folder's mark shows which release served last. If that was 0.2.1, and the key is one that the folder has never had, the coordinator starts. Neither key then works until a rotation.

**A wrong step.** The first form took that key for the later one, and noted the others as replaced. An independent test of the fix
(model-run) went back from an old copy of the site: the stolen key then worked, and the latest did not. Nothing orders two keys of 0.2.1.

**Tests.** `tests/upgrade/test_old_releases.py`.
