# An idle worker uploaded old claims for ever

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** A worker that came back a day after its version had retired uploaded 2.3 MB/s with no chat running, in that run and every later one.

**Cause.** A dispatcher deferred a claim whose check keys it lacked, without a look at its age. A retired version's keys are
deleted after a day, so the claim was deferred for ever, and a device claims again at its next heartbeat. The same loop ran
for as long as the store was away, and for a day when keys were missing for another reason.

**Fix.** Both parts are at the dispatcher, so workers and tabs of 0.2.0 stop too. A claim that is too old is refused whether or
not its keys are there. The word that a claim is deferred is held back, each time for as long as that device's claims of that
run have waited in all. So a claim is sent fewer than 20 times in its day on one connection.

**Test.** `tests/promises/test_claims_end.py`.

**Cost.** A claim whose keys come back is paid up to twice as late. The store's return releases held claims at once.
