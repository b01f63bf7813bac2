# A second run of the upgrade ended a good admin key

**Found by** running [two upgrades at once](two-upgrades-at-once.md) on a real store of 0.3.1 in MongoDB (model-run), before the release. It showed in one of nine pairs.

**How it showed.** One run upgraded the store. The other said that the admin key no longer worked, although 0.3.1 had served every coordinator.

**Cause.** The second run had found the old format. When it came to read the store's identity, the first had rewritten that without the fields of 0.3.x that vouch for the key.

**Fix.** The step is skipped if the identity that it reads has a later format. Whoever raised the format has taken the step before.

**Test.** `test_a_run_that_another_has_overtaken_ends_no_key` takes that step late, on an upgraded store. It failed without the fix.

**Cost.** None.
