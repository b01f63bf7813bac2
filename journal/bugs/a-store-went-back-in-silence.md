# A store that went back in time was taken in silence

Seen in an independent test of the store (model-run), and admitted by the docs.

**How it showed.** With a snapshot in the place of `store.sqlite`, or behind `store_uri`, credit and ids were lost and
revoked keys worked.

**Cause.** Nothing outside the store knew which store it was, or how far it had come.

**Fix.** One record holds an identity and a count of beats for each coordinator. The steward advances its own count, and then
saves the record in its folder, so that copy can only lag, and no crash makes it accuse a healthy store. Every process
compares the two before its first call, and each second after that. A coordinator that finds a shared store behind says so in
the record, for those with no copy. A bootstrap, a restore and `force-start` begin a new identity that names the earlier
ones. A store of an earlier release gets its identity at the first start.

Two cases have no witness. If every coordinator's folder goes back together with the store, all that they can read is what
they read at that earlier time, when it was right to serve. And a shared store that loses only what came after the last beat
equals the store at that beat. [A count of writes closes that](the-last-writes-were-lost-unseen.md).

**Tests.** `tests/store/test_mark.py`, and the stopped store's file in `tests/cluster/test_operations.py`.

**Cost.** For each coordinator, a write, two reads and a saved file twice a second; for each process that uses the store, two
reads a second. A new record, which earlier releases ignore.
