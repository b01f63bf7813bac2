# An upgrade kept a replaced admin key, and refused the latest

**Found by.** an independent test of upgrades (model-run).

**How it showed.** 0.2.1 had rotated the admin key twice, and one coordinator had missed the second rotation. It was upgraded first. Its key then got 200, and the latest got 401.

**Cause.** Keys that 0.2.1 made have no order, and the store kept whichever it saw first.

**Fix.** The store notes every such key. Where two meet, neither counts until `shoal rotate admin-key`, unless one belongs to a secret that was replaced.

**Why the latest cannot stay.** Both files hold the same secrets but for one random text, and 0.2.1 stores nothing of a rotation. So the two orders of upgrading look alike, and a rule that keeps the latest in one keeps the stolen key in the other. A file's date changes when it is copied.

**Cost.** A stale copy of the secret now also ends the latest key of 0.2.1, until one rotation. The case that showed the bug, and one test, asked for the latest key to work. Both now ask that the replaced key is refused, and that a rotation gives one which works.

**Tests.** `tests/cluster/test_admin_keys.py`. `tests/open/test_store.py` shows that cost, and that the replaced key works until the two have met. Until then the store looks as it does after a single rotation, whose key must work.

**An independent reading (model-run)** agrees that nothing orders the two keys, or tells the first from a single rotation's. The hole could close only by refusing every key that 0.2.1 rotated until a second coordinator confirms it, which would lock out rightful operators meanwhile.
