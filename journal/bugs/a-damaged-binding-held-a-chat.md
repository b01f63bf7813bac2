# A job with a damaged binding kept its account's chat

Found by a review of [an earlier fix](one-record-stopped-all-jobs.md) (model-run).

**How it showed.** After a flipped bit in the record of a job's id, an account with one chat got 429 until the job's deadline.

**Cause.** The damage was taken for an outage of the store, through which a job keeps its chat.

**Fix.** Reading a damaged binding or answer gives 503 at once, and names the damage. The job frees its chat and its turn, and looks again every 5 s.

**Test.** `test_a_job_whose_binding_is_damaged_leaves_its_chat_free`.

**Cost.** A retry under such an id gets the code `unavailable`, where it got `store_away`.
