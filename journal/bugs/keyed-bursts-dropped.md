# Requests with a key were dropped in a burst

**Found by** an independent test of the API (model-run).

**How it showed.** Of 400 requests at once from one address, 64% were aborted with no response. Under TLS, about a tenth of 3,000
small ones were.

**Causes.** Bytes count for an address until their key is seen, two turns of the loop after they are read. The grace for that was
20 ms by the clock, and one turn of a burst takes longer. And a connection's wait for its handshake, in the front's own queue,
counted as idling.

**Fix.** The grace is counted in turns, and only bytes that have had it can cost a connection. Idling counts from the handshake's end.

**Tests.** The last two in `tests/ingress/test_strangers.py`.
