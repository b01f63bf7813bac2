# A restore undid a later publish, `rebind` or `volunteers --off`

Found by independent tests of the store and its fixes (model-run), the last two by reading.

**How it showed.** After a restore, [nothing served](a-restore-served-nothing-unseen.md) if the backup's version had retired, a thief
held a rebound id again, and volunteers got keys again. And a store that 0.2.0 had restored after a downgrade was refused at the next upgrade.

**Cause.** A folder carried only the bans and the epoch into a restored store. A store without a mark was taken for a copy from before the first upgrade.

**Fix.** The restore takes the versions from its folder's state, if that is of the backup's own store and later. The list of bans names
each id's new holder, and a steward repeats the rebinds from it. A steward notes that the terms are ended, and ends them in a restored store.
A store without a mark is accepted if its epoch is the time of a restore after `last-mark` was saved.

**Tests.** `tests/store/test_restores.py`. The open test of the publish asked the planner to serve whichever version was on all disks. That could be
one that was never published, so a test of the command replaces it.

**Cost.** A read more in each visit to the store. A coordinator that missed both new terms and the restore ends those terms when it returns.
