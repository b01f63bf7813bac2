# A request for a whole URL was not forwarded

**Found by** a model-run tester, in 0.4.0.

**How it showed.** It got 503, "connection was lost", for another fleet's model.

**Cause.** Its whole target was appended to the other front's URL.

**Fix.** Only its path and query are.

**Test.** The one with `whole_url` in `tests/front/fleets/test_decisions.py`.
