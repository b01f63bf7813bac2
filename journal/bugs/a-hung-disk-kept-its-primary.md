# A primary whose disk hung stopped the store's writes

**Found by** an independent test of the core (model-run).

**How it showed.** With the file system of the store's primary frozen, both healthy coordinators sometimes answered 503
`store_away` until it thawed: in 3 of 13 trials, once for 72 s. No answer or credit was wrong.

**Cause.** MongoDB calls an election only when heartbeats fail, and they need no disk. A secondary's status showed the frozen
primary healthy, with its durable place in the log standing still. The two secondaries went on committing its writes until it
blocked, which came sooner with larger writes. Its own gate waits 60 s for a deaf `mongod`, and may hang on the same disk.

**Fix.** A secondary's gate watches the primary's durable place (`store/replicas/stall.py`). It calls an ordinary election, with a dry run, if that place

- has not moved for 10 s during which its own disk held a later write, or
- has not moved for 30 s during which its own disk had nothing left to write. That is for a primary that blocks before any write gets out. An idle one writes every 20 s at most.

Any flush begins the count anew, so a slow primary stays. Nothing is done unless the secondaries are a majority.

The election alone was not enough. A primary with a blocked write cannot step down, and still calls itself primary. The third member
went on waiting for its log, so the new primary committed nothing for 30 s more. Such a member now counts as stranded, like one
that waits for a member that is down, and its gate restarts its `mongod`.

**Test.** `tests/store/test_hung_disk.py` hangs a real primary's writes and flushes with a preloaded library, and stops its gate.
Without the fix no write went on in 180 s. In 14 more freezes of real file systems, the longest wait for an answer was 5 to 13 s.
No other test of the store caused such an election.

**Cost.** No new command while all is well, and no change of format or protocol. A hung disk still pauses writes: for about 22 s in the test,
where the third member has to restart, and by the second rule for 20 s more. A primary that needs over 10 s for one flush is replaced too.
The old primary's `mongod` aborts if it cannot step down for 30 s, and its gate starts it again.
