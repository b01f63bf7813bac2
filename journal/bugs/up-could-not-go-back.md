# A plain `shoal up` could not go back to 0.2.1

**Found by.** an independent test of upgrades (model-run).

**How it showed.** 0.2.1 stopped at the unknown setting `local_only` in `c0/shoal.toml`.

**Cause.** `shoal up` wrote that setting, and 0.2.1 reads the file for its last ports.

**Fix.** `shoal up` writes it as a fixed comment, which only later releases heed. Removing it at a stop would miss a kill, and a flag would be lost when a coordinator is restarted by hand.

**Tests.** `tests/upgrade/test_old_releases.py`.
