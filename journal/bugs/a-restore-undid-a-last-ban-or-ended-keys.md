# A restore undid a last ban, or an `--off` that new terms had followed

**Found by** an independent test of what volunteers do (model-run).

**How it showed.** A ban was acknowledged just before a clean stop, and was gone after a restore in the same folder, 5 times of 5.
And after a backup, `volunteers --off`, new terms, a restore and `reinstate --all`, an ended key chatted again.

**Cause.** A steward saved the bans only at its next visit to the store. And it dropped its note of ended terms when there were new ones, which left only the accounts to tell.

**Fix.** A steward reads the store once more as it stops. A front that has ended the keys in their accounts records the time, and each folder keeps the latest in `keys-ended`.
If a restored store has an earlier time, the steward ends its terms, so that the next ones end its keys. A backup from after the new terms keeps them, and its keys.

**Tests.** `test_a_steward_saves_a_ban_from_just_before_its_stop` and `test_a_restore_does_not_revive_volunteers_keys_that_were_ended_before_new_terms` in `tests/store/test_restores.py`.

**Cost.** A record and a file, a read more in each visit, and up to 2 s more for a stop while the store is away. After such a restore the terms must be set again.

**Still open**, with tests in `tests/open/test_orders_and_restores.py`. Both break the promise that later orders hold if any coordinator has kept its folder.

- An order is lost if every coordinator is killed before its next visit, half a second later, and the store is lost too. On real programs a ban was lost 2 times of 2, and kept when the kill came 2 s later.
  The answer would have to wait until every live coordinator has saved it, also that of `shoal store rebind`, which no front gives. That was not tried.
- Terms that an earlier release's front set leave no time, so a restore revives the keys that they ended. A steward could note the time in its place, but not if both orders fall between two visits. That was not tried.
