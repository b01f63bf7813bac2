# Clients failed over to a trial, or to another cluster of 0.3.0

**Found by** following a lead on trials, and what [an earlier fix](failover-to-another-cluster.md) had left open. We showed it with scripted fronts.

**How it showed.** A trial ran at a stopped coordinator's address. `shoal chat` and the chat page failed over to it, though its answers and jobs are lost to the live cluster. Through a tunnel, they and devices also took another cluster of 0.3.0 for their own.

**Cause.** Neither directory has a name, and one without a name always passed, for the sake of upgrades. Chats checked only URLs on loopback.

**Fix.** A directory lists under `unnamed` those of its own coordinators that run an earlier release. On loopback, only those pass without a name. Chats check every URL that they fail over to, and refuse a trial there.

**Not changed.** A page that a trial serves at a live address still fails over to the live coordinators that it knew. Its user is a live one, whose running job is there. `shoal chat` learns no other URL from a trial.

**Tests.** `tests/worker/test_tunnels.py` and `tests/browser/test_tunnels.py`.

**Cost.** One more request for each attempt at another coordinator. It also [hinders failover after going back to 0.3.0](going-back-ended-failover-on-loopback.md).

**Still open.** If our own cluster runs 0.3.0, its directory gives nothing to compare (`tests/open/test_workers.py`).
