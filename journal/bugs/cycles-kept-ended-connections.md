# Cycles kept what had ended

**Found by** a model-run tester of the dispatchers (`refused_requests_stay_in_memory`, `closed_connections_stay_in_memory`, `dead_carriers_keep_their_rings`).

**How it showed.** 12,000 plain HTTP requests added 428 MB to a dispatcher. Seven hellos a second added 239 MB in a minute. Each dead carrier left 16 MB mapped.

**Cause.** Dispatchers and engines collect cycles only after a million new objects, since scans cost a quarter of a busy core. These were cycles:

- A socket and the traceback of its refusal.
- A carried socket and its meter, its listener and its holders.
- A child's link and what hears it.
- A session that was refused at once, and its meter. This and the next two were found while fixing the others.
- Any link and its owner's callbacks.
- An engine's record of a dispatcher, and itself.

**Fix.** Each is cut when its connection ends. The three cases now grow by 0 MB.
A collection now and then was rejected: it holds up every chat, and a flood outruns it.

A real engine, dispatcher, carrier and porter were then asked for their garbage, after chats, hang-ups, garbled requests and kills of a front, workers and children.
That showed one more: each failed dial left about 25 objects, through its error's traceback. What remains is from imports, and nine objects whenever the C library is loaded.

**Tests.** `tests/dispatch/test_cycles.py` and `tests/promises/test_cycles.py` switch the collector off, and then list what only it would free.

**Cost.** None on a row's path.
