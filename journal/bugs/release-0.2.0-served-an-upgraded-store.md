# Release 0.2.0 served an upgraded store, and gave a second answer

**Found by.** an independent test of upgrades (model-run).

**How it showed.** 0.2.0 was installed over a later release, which the manual does not offer. The retry of an id that a front had made got another model's answer.

**Cause.** Such an id carries its version, and has no record. 0.2.1 is shut out by the store's mark, but 0.2.0 reads no mark, and binds the id anew.

**Fix.** In SQLite, a trigger refuses to bind an id in an upgraded store while a coordinator's heartbeat has no checksum. Only releases before 0.2.1 write none.

**Still open.** MongoDB has no triggers, and `readWrite` can't add a validator to a collection. A record that 0.2.0 can't read would do, but 0.3.0 must share the store in a rolling upgrade. A comparison of the two releases' types showed that 0.3.0 reads every field of the map and the bans as 0.2.0 does, and the leader's record is the same. So this can be mended only by a release that also shuts 0.3.0 out.

**A failed try.** Before each scan, 0.2.0 increments one fixed document, while 0.3.0 picks one of 1,024 and retries with another. That document was spoiled by hand in a real MongoDB.
0.2.0 still gave the second answer: it serves from the stored map, and binds an id, without a scan.

**Two more ways, ruled out by reading.** A unique index needs only `readWrite`, but both releases insert documents of the same form. And 0.3.0 opens each file in the coordinator's folder that could stop 0.2.0.

**Tests.** `tests/upgrade/test_old_releases.py`, and `tests/open/test_store.py` for the rest.

**An independent reading (model-run)** finds no fault in the ways that are ruled out, and knows no other while 0.3.0 shares the store. They are a list, and no proof. A later release that shuts 0.3.0 out can mend it.
