# A cluster without a name was believed

**Found by** [the first fix for tunnels](failover-to-another-cluster.md), which left it open.

**How it showed.** Through a tunnel, a cluster lists addresses on its own loopback. If it gave no name, as 0.3.0 does, clients took whatever answered at those ports on the user's machine.
And a named cluster's chats took a nameless one that listed the user's URL, [so that going back would work](going-back-ended-failover-on-loopback.md).

**Cause.** A missing name counted as a match, in three ways: an empty name begins every other, the directory listed `unnamed` coordinators, and ports stood in for names.

**Fix.** A worker, both pages and `shoal chat` use a listed address on loopback only if both names exist and match. `unnamed` is gone.
A first draft covered only coordinators. But dispatchers are listed too, and a worker would have computed for the other cluster. So a worker now refuses a nameless directory that lists loopback, and says to upgrade it. A nameless welcome is a stranger's.

**Kept.** Chats still compare ports as well. A name is public, so it tells clusters apart, but proves nothing.
The trial of a restore gives no name. Its dispatchers have a path of their own.

**Cost.** A worker of 0.4 does not lend to a cluster of 0.3.0 or earlier that lists loopback, even on the same machine. `shoal chat` does not fail over within one.

**Tests.** `tests/worker/test_tunnels.py`, where eight cases fail without the fix, and `tests/browser/test_tunnels.py`. The case that had been turned round in each is turned back.
