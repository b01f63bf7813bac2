# A proxy's `Retry-After` kept the client from a healthy front

**Found by** an independent test of clients (model-run).

**How it showed.** Of two addresses, one was a proxy's maintenance page with `Retry-After: 3600`. The other's front was killed and was back in 3 s, but `shoal.client` slept until its deadline.

**Cause.** After a round of failures, the client waited as long as the last refusal asked before it tried any front.

**Fix.** With several addresses, a refusal without Shoal's error in it gets only the usual pause, of up to 12 s.

**Test.** That of a proxy's wait in `tests/front/requests/test_streams.py`.

**Cost.** Such a proxy is asked again sooner than it wished.
