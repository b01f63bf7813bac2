# A worker's kept key let one cluster into another

**Found by** a model-run tester. **It is open, and no fix has been tried.**

A volunteer once lent to a private `shoal up`, and now reaches another cluster on loopback, as through `ssh -L`. If that one can reach the first, it can pass on its challenge and its refusal. The worker then tries its kept key, and the other cluster is admitted under the worker's id.

**Cause.** A worker offers each kept key to any cluster, since [no link may replace a key](README.md#workers-and-the-join-page). And on loopback a relay's name proves nothing.

The tester blamed [the new rule for tunnels on loopback](a-worker-never-joined-through-a-tunnel.md). But a dispatcher of 0.4.0 admitted it too, once the other cluster's link had the first one's port. So undoing that rule would not help.

**The fix to try.** Keep each key with the site of its link, and on loopback offer it only there.

**Test.** `tests/open/test_volunteers.py`, which is expected to fail.
