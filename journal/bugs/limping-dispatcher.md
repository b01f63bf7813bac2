# A limping dispatcher makes more work for itself (open)

**Found by** a study of runs with a limping coordinator (model-run).

**Cause.** Its own lag is learned as slow experts. And when all answers are late alike, every call is hedged, and so is every hedge.

**Tests.** `tests/open/test_limping.py` is expected to fail.
