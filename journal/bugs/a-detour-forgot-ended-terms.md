# A store without terms made a folder forget that they were ended

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After `volunteers --off` the store was lost. The coordinator ran on a new one, or on a backup from before any terms, and then the right backup was restored. The terms were back, and an ended key worked once it was reinstated.

**Cause.** The folder's note was removed whenever the store had no ended terms, and so also if it had none at all.

**Fix.** Only a record of the terms changes the note.

**Tests.** `test_ended_terms_outlast_a_store_that_had_none` in `tests/store/test_restores.py`.

**Cost.** None.
