# Tokens from another fleet were miscounted

**Found by** two model-run testers, in 0.4.0.

**How it showed.** A forwarded job used 608 tokens under a limit of 100 a minute, and the next chat passed. Three attempts under one id each counted for good. An overdrawn account's retry under an id of Shoal's got a false 503.

**Cause.** Only plain requests knew their sender. Only rises were told to it, and only until the attempt ended. The check of a signed id needs its version, whose absence was taken for the other fleet's refusal.

**Fix.** A job keeps the coordinator that forwarded it. Falls are told too, for 30 s after an attempt. A signed id of another fleet's version is left to that fleet.

**Test.** Those with `far_jobs_tokens`, `count_once` and `overdrawn` in `tests/front/fleets/test_decisions.py`.
