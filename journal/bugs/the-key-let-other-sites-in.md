# The key of `shoal up` let other sites' pages in

**Found by** [the key's own list of costs](../key-of-shoal-up.md), and confirmed in Chromium.

**How it showed.** A page of another site read `/v1/status` of a plain `shoal up`, and so did a request under a rebound host name. Slices went to any `Origin`, so a page could copy the owner's model. 0.3.1 [refused all that](keyless-cluster-open-to-other-sites.md).

**Cause.** A cluster with keys admits every site, since it is public anyway. `shoal up` now had keys, but is not public.

| Option | Result |
| --- | --- |
| A key for the status and the slices too | Workers send only proofs of the key, so downloads would need a new kind of proof. `shoal status` and the dashboard would need the key |
| The keyless rule as it is | It refuses the owner's own API calls through a named tunnel, and a chat program on another site that has her key |
| **The keyless rule, except for a request that carries a key of the cluster** | Chosen. A preflight is answered too, since a browser sends it without the key |

**Cost.** Pages and workers need `allowed_origins` under a public name that the cluster does not know, as with a plain `shoal up` of 0.3.1. That now also holds with `listen` or `api_keys=true`, unless TLS is on.
A page on another site that gives a wrong key gets 403, which it can't read, in place of 401.

**Tests.** Two in `tests/ingress/test_other_sites.py` failed without the fix.
