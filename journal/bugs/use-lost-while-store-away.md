# Accounts' use was lost while the store was away

**Found by** an independent test of the API (model-run).

**How it showed.** Four chats that ended during an outage of the store never showed in `shoal keys list`. A draining front added no
use and wrote no checkpoints.

**Cause.** A write that failed might have landed, so the front dropped its figures. SIGTERM cancelled both writers before the drain.

**Fix.** A front numbers each batch, and the account's record names its last one, so a batch is tried until it is known to be
added, once. Both writers run through the drain.

**Tests.** `tests/front/accounts/test_usage.py`.

**Cost.** An account's record gains a number for each front, which older releases keep. A front that is killed still loses its last 10 s.
