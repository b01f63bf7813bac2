# After a restore, a batch gave other answers with the model unchanged

**Found by** a model-run tester of the operator's tools.

**How it showed.** A batch was open at the backup, and its owner read the results before the restore. Afterwards ten of ten lines had other texts under the same ids.

**Cause.** Each attempt at a line has a request id of its own, and the default seed came from that.

**Fix.** A line that names no seed gets one from its own id, as if it had named that.

**Test.** `test_the_lines_of_a_batch_that_a_restore_reopens_keep_their_seeds` in `tests/front/jobs/test_endings.py`.

**Cost.** To send such a line again as a chat, under the request id in its result, a client must name that seed too. Otherwise it is refused as another request.
