# A damaged part of its input ended a batch

A lead from a test of jobs (model-run), which the test below confirmed.

**How it showed.** One read of a damaged part failed every unfinished line with `file_gone`, and the batch ended as `completed`.

**Cause.** A damaged part was taken for a deleted one, though another member of the store may have it whole.

**Fix.** The batch waits for the part, while the lines before it run. At its deadline or a cancel, the lines that can't be read get `file_gone`. A download gets 503, as the manual said.

**Test.** `test_a_batch_waits_for_a_damaged_part_of_its_input`.

**Cost.** If the damage lasts, the batch ends only at its deadline.
