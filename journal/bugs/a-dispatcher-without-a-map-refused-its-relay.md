# A dispatcher without a map refused its own cluster's relay

**Found by** an independent test of the core (model-run).

**How it showed.** A dispatcher restarted while its steward was paused. Relayed workers were told that the front was not this cluster's, and stayed away for 21 s, not 6.

**Cause.** It took devices before it had a map, and read the empty list of fronts as a verdict.

**Fix.** Until it has a map, a dispatcher hangs up without a refusal, as if it had not started.

**Test.** `tests/dispatch/test_ticker.py`.

**Cost.** None: without a map it could lease nothing.
