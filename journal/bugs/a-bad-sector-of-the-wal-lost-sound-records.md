# A bad sector of the WAL lost sound records

**Found by** a model-run tester, with `wal_gap_loses_folded_credit`, `wal_damage_forgets_named_id` and `last_wal_frame_loses_commit`. They are gaps in [the fix before](a-repair-dropped-a-sound-wal.md).

**How it showed.**

- One zeroed sector from before some chats and a fold lost all 2,508 pieces of their credit.
- With two damaged frames, a damaged id was dropped unnamed, and got a second answer.
- One bit of unused space in the last frame lost a confirmed account, and suspended every key.

**Cause.** A sector that holds a frame's header spoils two or three frames. The repair then read two states: the one before the gap, and the last. The first gave the ledger, and by the last a fold had deleted the batches. What was damaged in the last was thrown away. And a commit counted only if its last frame was sound. The tests flipped single bits, and had no ledger.

**Fix.** `repair/gaps.py` replays every commit after the gap, and takes each row that is proven, in the order of the writes. A row is proven by a checksum in any frame, or by a sound frame that holds all of it. So the ledger stays as it was before the gap, and gets every later batch, which it folds again. A record that is damaged in the last state comes from an earlier frame if that has the same write. Otherwise the report names it. An id then gets 410 unless it is known to have had its version.
While the count of commits says that confirmed writes are missing, a damaged last commit is applied too. Otherwise it is torn, as before.

**Not taken.**

- The last state's whole ledger. A lost frame leaves a stale page, and a stale run beside a fresh shard pays a late claim twice. Batches can't do that.
- Passing over damaged frames whose page is written again. The frame that matters has lost its page number.
- Treating every record whose last write is lost as damaged. A total of use would lose all that is over two days old, where its earlier state lacks one write.

**Tests.** In `tests/repair/test_lost_writes.py`. One zeroes an aligned sector or block of a WAL with ids, an account and three folds. At most one record and one commit's credit may go, and claiming all work again must count nothing twice. It passed 400 seeds once, and keeps 40. Others damage the last frame, tear a commit, and damage an id after a gap.

**What remains.** After a gap the repair still asks and suspends the keys, even if nothing was lost: it can't know. A new record whose row was only in the lost frame is gone, and is named only if another frame has its key.
