# A restore undid a rebind back to the earlier key

Found by an independent test of the operator's tools (model-run). It was never released.

**How it showed.** An id was rebound to a wrong key, backed up, and rebound to its owner. After a restore the wrong key held it, and both were banned.

**Cause.** The folder's list of bans and the backup's were united, and nothing said which rebind was the later one.

**Fix.** Each rebind has a time, which never goes back within a list. When two lists meet, each id's last deed holds, and its others are banned.

**Tests.** `test_of_two_rebinds_of_an_id_the_later_one_holds_after_a_restore` in `tests/store/test_restores.py`, with either list as the later.

**Cost.** `rebound` in the list of bans maps each deed to its time.
