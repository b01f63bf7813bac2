# A job failed for its deadline though another front had its answer

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** A job finished while the store was away, and its front stopped. The store came back after the deadline, and a fetch failed the job just before the answer was saved.

**Cause.** Only the front that ran a job said that it had finished. An answer that had gone to another front, or to the disk, held nothing back.

**Fix.** Fronts also list the answers that they have taken over and not yet stored. No job with such an answer is ended for its deadline.

**Test.** `test_an_answer_that_only_an_heir_has_is_not_failed_for_its_deadline`.

**Cost.** Eleven bytes a second to each front for each such answer. If no running front has the answer, the job still fails by its deadline.
