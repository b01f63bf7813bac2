# After going back to 0.3.0, an open chat refused its own coordinators

**Found by** an independent test (model-run) of [the fix for tunnels](chats-failed-over-to-a-trial.md), with `going_back_ends_loopback_failover`. That fix caused it.

**How it showed.** Three coordinators on one machine's loopback went back to 0.3.0 while `shoal chat` was open. Once its own coordinator stopped, it called the other two another cluster.

**Cause.** It had learnt at its start that all its coordinators give a name.

**Fix.** A directory without a name also passes if it lists the URL that the user gave. The chat page does the same.

**Tests.** The cases without a name in `tests/worker/test_tunnels.py` and `tests/browser/test_tunnels.py`.

**Still open.** A stopped coordinator leaves the list after `away_s`. From then on, nothing tells the others from another cluster of 0.3.0, and the chat must be restarted (`tests/open/test_store.py`). We kept the first fix, since the old bug sent a key and a message to another cluster.

**An independent reading (model-run)** agrees. A directory with no name and without the user's URL can be another cluster's, word for word.
