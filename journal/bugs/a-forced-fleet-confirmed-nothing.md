# After a forced start among three fleets, nothing could be revoked, and a rotation left no key

**Found by** two model-run testers, with `forced_fleet_confirms_nothing` and `forced_start_refuses_revocations`.

**How it showed.** Three members were each a fleet, and two were lost. Long after `force-start` and `stop-waiting`, a delete got 503. `shoal keys rotate` failed too, but had ended the old key, and printed no new one.

**Cause.** There were two.

- One folder is enough only for a coordinator that is alone, and that counted the addresses on every fleet's card. A leader drops its own fleet's dead, but a fleet that is away has no leader.
- A rotation swapped the key, and only then asked the folders to save its entry.

**Fix.** Fleets that are away no longer count. A rotation now has its entry saved first, and the swap is its last step. A swap that gets no answer is tried again, since it may have happened. A revocation still takes effect first, so that a thief is shut out even if the command fails.

**Tests.** `test_a_forced_start_leaves_one_folder_alone_once_the_other_fleets_are_away` in `tests/store/test_orders.py`, and the first two of `tests/store/endings/test_accounts.py`.

**Cost.** The entry of a rotation that failed stays in the log. Unless the operator repeats the command, a later restore ends that key. That errs on the safe side.
No order of steps helps if the answer is lost between the front and the command. The operator then rotates again.
