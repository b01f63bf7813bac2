# A paused 0.2.0 could still log in during the fence's gap (partly open)

**Found by** a reading of what the journal admitted (model-run).

**Cause.** Under `store_uri` without API keys, the upgrade refused only while it saw an old connection. One that was cut off could connect [between the two commands](../one-release-at-a-time.md#two-commands), and bind a used id anew. Our proof covered only orders of commands.

**Fix.** If that `store_uri` has a password, the upgrade from before 0.4 refuses until the operator has changed it. It takes the last one as `--old-password`, and checks that MongoDB refuses that. Only then does it look for connections.
The user must stay the same. A changed password ends no connection, and the command sees only its own user's.

**Cost.** One more step for those operators. The command can't tell the true old password from any other wrong one.

**What is left.** A MongoDB that asks for no password has no login to replace, and a client certificate is not checked either. That is the test in `tests/open/test_store.py`.

**Test.** `tests/upgrade/test_old_login.py` kills the upgrade in the gap, on a real MongoDB with passwords, and sends 0.2.0's insert under the old login.

A model-run tester of the fix read that a `#` in the password hid it from `urlsplit`, so the upgrade asked for no new one. The test now has such a password, and failed with it first.
