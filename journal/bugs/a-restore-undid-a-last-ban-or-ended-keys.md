# A restore undid a last ban, or an `--off` that new terms had followed

**Found by** an independent test of what volunteers do (model-run).

**How it showed.** A ban was acknowledged just before a clean stop, and was gone after a restore in the same folder, 5 times of 5.
And after a backup, `volunteers --off`, new terms, a restore and `reinstate --all`, an ended key chatted again.

**Cause.** A steward saved the bans only at its next visit to the store. And it dropped its note of ended terms when there were new ones, which left only the accounts to tell.

**Fix.** A steward reads the store once more as it stops. A front that has ended the keys in their accounts records the time, and each folder keeps the latest in `keys-ended`.
If a restored store has an earlier time, the steward ends its terms, so that the next ones end its keys. A backup from after the new terms keeps them, and its keys.

**Tests.** `test_a_steward_saves_a_ban_from_just_before_its_stop` and `test_a_restore_does_not_revive_volunteers_keys_that_were_ended_before_new_terms` in `tests/store/test_restores.py`.

**Cost.** A record and a file, a read more in each visit, and up to 2 s more for a stop while the store is away. After such a restore the terms must be set again.

## A kill just after an order

**How it showed.** Every coordinator was killed before its next visit, half a second later, and the store was lost too. On real programs a ban was lost 2 times of 2.

**Fix.** A front, or `shoal store rebind`, answers once every coordinator's heartbeat has changed twice, or after 2 s. A steward reads and saves between two beats, so earlier releases need no change.
The same script then kept the ban 2 times of 2. Writing to the giver's own folder was passed over, since the folder that is left may be another's.

**Cost.** A ban, a rebind or a change of terms is answered later, though it holds as soon as before. Six bans took 1.0 to 1.5 s each with two coordinators on a busy machine, against 0.1 to 0.3 s before. One took 2.2 s with a frozen steward.

**Test.** `test_an_order_from_just_before_a_kill_outlasts_a_restore` in `tests/store/test_orders.py`.

## New terms from an earlier release's front

**How it showed.** Such a front records no time, so a restore revived the keys that it had ended. With real programs of both releases, such a key chatted again. It now gets 401.

**Fix.** A steward that had noted the end, and sees new terms but no later time, records the time in the store itself.

**Cost.** A backup from between the new terms and that visit counts as older than they are. So after its restore the terms must be set again, and volunteers need new keys.

**Test.** `test_keys_that_were_ended_stay_so_if_an_older_front_set_the_next_terms`, in the same file.

## Left open at that time

The first was [fixed in 0.3.1](../admitted.md#fixed). The second needs 0.2.0, which no longer runs beside this release.

- A folder lacks an order if its steward was down, cut from the store or unable to write, from the order until the store was lost. If no other folder is left, the order is lost.
  Only refusing orders while any coordinator is unwell would close that wholly, and then nobody could be banned during a fault. A front could write for its own dead steward, which was not tried.
- If no upgraded steward saw the terms ended before an earlier release's front set the next, nothing tells that from a change of terms. The record's revision rises alike for both.
  Only the accounts differ, and a steward would have to read them all at each change. That was not tried.
