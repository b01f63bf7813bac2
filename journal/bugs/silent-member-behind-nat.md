# A silent member behind NAT pauses writes for 45 s (open)

**Found by** the store's own trials of cut-off primaries, [once in 24 cuts](../store.md#a-secondary-that-waits-for-ever).

**How it showed.** The primary fell silent behind a proxy, a secondary waited for its log, and the gate restarted that secondary's `mongod`. Writes paused for 43.5 s.

**Cause.** A `mongod` that starts looks for itself in the configuration. If its address there is not one that it listens on, it dials the members, and waits
30 s for a silent one. The test scripts this: no write succeeds in 20 s behind the proxy. With the same steps and no proxy, the whole test passed in 14 s.

**Fix.** None yet, and none was tried. We know of no setting for that wait. The gate would have to end a secondary's wait without a restart, or members would have to be
named so that each finds its own name on one of its interfaces.

**Tests.** `tests/open/test_silent_member.py` is expected to fail.

**Cost.** New requests get 503 meanwhile. Running chats go on, and no write is lost.
