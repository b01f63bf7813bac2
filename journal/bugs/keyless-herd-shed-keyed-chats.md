# A herd without keys got keyed chats refused

**Found by** an independent test of the work that followed 0.3.0 (model-run). No release had it.

**How it showed.** While 3,000 addresses kept sending a TLS hello and hanging up, 20 of 54 keyed chats got 429.

**Cause.** A front sheds only a herd of requests, which it tells by the keys in connections' first requests. Connections that
never got that far were not sampled, so the few honest ones made the whole herd look keyed.

**Fix.** A connection that ends in its handshake, or before it has asked anything of a refusal, counts as one without a key.

**Test.** The last one in `tests/ingress/test_shedding.py`.

**Cost.** A keyed herd whose clients mostly give up before their handshakes is no longer shed. That was not measured.
