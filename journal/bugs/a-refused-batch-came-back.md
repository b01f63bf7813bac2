# A gap in the WAL, or a restore, brought back a refused batch

**Found by** a reading of [every delete in the source](a-gap-brought-back-a-pause.md) (model-run).

**How it showed.** Only in a test. A batch's file was deleted just as the batch was stored, so its client got 404. With the records of that moment put back, the batch was there again.

**Cause.** Its head was simply deleted. A repair past a gap replays no delete, and a backup may be from just before it.

**Fix.** That delete goes through the log of endings, like an owner's. Every restore and every such repair applies the log again.

**Not taken.** A gravestone would outlast a gap before it, but not a restore, nor a gap that held the gravestone itself.

**Cost.** One entry of the log for each such refusal.

**Test.** `test_a_batch_that_was_refused_for_its_deleted_file_stays_so` in `tests/front/jobs/test_endings.py`.
