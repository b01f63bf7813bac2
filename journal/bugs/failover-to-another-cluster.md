# Through a tunnel, clients failed over to another cluster

- **Found by:** an independent test of the clients (model-run).
- **How it showed.** A remote cluster lists URLs on its own loopback. When the tunnel dropped, a worker, a page or `shoal chat` tried those on the user's machine, where another cluster answered.
- **Cause.** Nothing in the directory told two clusters apart. [The first fix](the-terminal-chat-sent-other-text-elsewhere.md) compared ports, for chats only. That misses a tunnel with the same port at both ends.
- **Fix.** The directory has the cluster's name, which welcomes already had. Before a chat sends its key or message to a listed URL on loopback, it compares the names. Workers and tabs compare them in each directory and welcome from there. A URL that the user gave is always believed, since its cluster may have been rebuilt.
- **Not taken:** the rule of ports for every worker. One behind a local proxy would lose its other coordinators. It applies only if the cluster gives no name.
- **Tests:** `tests/worker/test_tunnels.py` and `tests/browser/test_tunnels.py`.
- **Cost:** one more request for each attempt at another coordinator on loopback. If a cluster on loopback is founded anew, its devices return only through a given URL.
- **Later:** [a trial, and a cluster of 0.3.0, still passed](chats-failed-over-to-a-trial.md).
