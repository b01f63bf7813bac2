# A restore opened an account that was for closed fleets only

**Found by** a model-run tester, with `restore_opens_closed_only_account`.

**How it showed.** An account was made `--closed-only` after the backup. After the restore it got a new key, before the folder that knew of that had started. It then stayed open for good, and strangers' devices computed its chats.

**Cause.** One stamp, `since`, ordered both the key and `closed_only`. A rotation that said nothing about fleets raised it above the lost entry.

**Fix.** An account also keeps `fleets_since`, which only `--closed-only` and `--any-fleet` move. A record without it uses `since`, as before.
That alone would leave the new key open until the last folder starts. So while folders are awaited in a cluster with a closed fleet, a rotation must say one of the two.

**Tests.** `test_only_the_operators_later_choice_opens_an_account_that_a_late_folder_closes` in `tests/store/endings/test_accounts.py`, and `tests/front/accounts/test_keys.py`.

**What remains.** `shoal store reinstate NAME` during the wait is the operator's word that the backup's account is right, key and all. The late folder then ends that key.
