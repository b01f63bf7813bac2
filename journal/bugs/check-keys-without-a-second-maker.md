# Check keys without a second maker were kept, or could not be had

**Found by** the author of [the rule that two coordinators must agree](one-machines-check-keys-reached-all.md), who left both halves open.

**How it showed.** In tests alone. A faulty coordinator that made its keys before any peer kept them, so its dispatchers would bar honest devices.
And a coordinator that had lost its keys, and had one live peer, could not serve until the slice store was back.

**Cause.** Keys were compared once, when a version was installed. So that one decision had to be final.

**Fix.** Every 30 s, an origin reviews the keys that no peer has seconded since it started. It asks only for their seals, and two peers that agree outvote it.
While the slice store is away, one peer's keys are borrowed. They are marked on disk, passed to nobody, and made anew by the review.
If either changes a key, the coordinator's dispatchers restart, since work in flight rests on the keys that they had loaded.

**Tests.** The last three in `tests/origin/test_key_maker.py`.

**Cost.** One request for 32 bytes for each slice, after each start of an origin.

**Limits.** Wrong keys could still bar devices before the review, and with two coordinators nobody was outvoted. [A later fix](wrong-check-keys-barred-honest-devices.md) checks keys as they are made.

**The first fix was slow,** as an independent test found (model-run): each key waited 16 s for the store, and none was borrowed after a 404 or an error page.
An outage is now remembered for 30 s, and a version that was ready borrows after any failure to read.
