# An old backup showed deleted jobs again

Found before its release by reading two changes together, and shown on the real programs with a faked clock (model-run).

**How it showed.** A response was deleted just after a backup, which was restored 40 days later. Fetching it gave 200. In 0.3.1 it gave 404.

**Cause.** The log drops a delete 30 days after its job's expiry, since an expired job used to be hidden. But [no clock hides a job any more](a-late-job-was-gone-at-once.md), and a restored store's sweeps begin at the backup's time. They would need about ten hours to reach a response, and days to reach a batch.

**Options.**

| Option | Verdict |
| --- | --- |
| Keep every delete for good | The log would grow with each reply of the chat page |
| Leave expired jobs out of the restore, or move the sweeps' time | A wrong clock would delete results |
| Hide whatever has expired | A corrected clock would hide a fresh result, as it did before |
| Hide what had expired when the store was restored, and still seems so | Chosen. It deletes nothing, and a store that never went back hides nothing |

**Cost.** One more read, only for a job that has expired and is not yet swept.

**What remains.** A job that was still open in such a backup has no expiry yet. If it was deleted or cancelled later, it returns, and fails for its deadline. Hiding it would also hide the fate of a job that nobody ended.

**Test.** `test_a_restore_brings_back_no_job_that_had_expired`.
