# A restore opened an account that was for closed fleets only

**Found by** a model-run tester, with `restore_opens_closed_only_account`.

**How it showed.** An account was made `--closed-only` after the backup. After the restore it got a new key, before the folder that knew of that had started. It then stayed open for good, and strangers' devices computed its chats.

**Cause.** One stamp, `since`, ordered both the key and `closed_only`. A rotation that said nothing about fleets raised it above the lost entry.

**Fix.** An account also keeps `fleets_since`, which only `--closed-only` and `--any-fleet` move. A record without it uses `since`, as before.
That alone would leave the new key open until the last folder starts. So while folders are awaited in a cluster with a closed fleet, a rotation must say one of the two.

**Tests.** `test_only_the_operators_later_choice_opens_an_account_that_a_late_folder_closes` in `tests/store/endings/test_accounts.py`, and `tests/front/accounts/test_keys.py`.

**Reinstating by name** had the same hole: the backup's key worked in open fleets until the late folder ended it. During the wait it is now refused beside a closed fleet, unless the account is closed-only already.
Both checks also ask the folder's last state, since the fleet may have been closed after the backup. Serving such an account as closed-only meanwhile would have needed another mark in its record, and would fail its chats too.
The test is `test_beside_a_closed_fleet_no_open_account_is_reinstated_during_the_wait` in `tests/store/endings/test_awaited.py`.
