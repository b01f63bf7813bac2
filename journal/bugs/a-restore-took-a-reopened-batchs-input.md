# A restore reopened a batch, and deleted its input

**Found by** an independent test of the operator's tools (model-run), with `restore_fails_batch_whose_input_was_tidied`. An earlier fix of this round caused it.

**How it showed.** A batch was open during a backup, and then completed 20 of 20 lines. Its owner deleted the input file. After a restore, all 20 lines failed with `file_gone`.

**Cause.** A restore repeats each delete that a coordinator's folder has noted. It deleted the file's content without asking whether the restored store had an open batch that reads it.

**Fix.** The note of a delete names the tickets of the batches that have read the file. While the store has any of them, only the file's head is deleted again. The file stays gone for its owner, and the batch has its own copy of the head.

**Test.** `test_a_batch_that_a_restore_reopens_still_reads_its_deleted_input` in `tests/front/jobs/test_endings.py`.

**Cost.** That content stays in the store, sealed, until the file would have expired. A delete lists the account's batches once more.
