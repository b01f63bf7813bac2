# After a restore, going back to 0.3.0 ran a cancelled job

**Found by** an independent test of the operator's tools (model-run), with `going_back_revives_what_restore_ended`.

**How it showed.** After a backup, a user cancelled a response and deleted a batch's results. Both stayed ended after the restore. Back on 0.3.0, the response ran and the results were served.

**Cause.** A restore only adds a mark beside a job's sealed head. Fronts applied that mark on each read, and never stored the outcome. 0.3.0 ignores marks.

**Fix.** A head is sealed with its marks applied. Once a coordinator's folder has met a restored or forced store, its first front seals anew each head that the folder marked.

**Test.** `test_what_a_restore_ended_again_stays_ended_for_a_release_that_ignores_marks` in `tests/front/jobs/test_endings.py`.

**Cost.** In such a store, each start reads one record for each cancel or deleted result that the folder has noted. This release must serve the restored store before you go back, since 0.3.0 reads no such note.
