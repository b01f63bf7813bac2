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

**A job that was still open** in such a backup has no expiry yet, so at first it returned, and failed for its deadline. Hiding every open job would hide the fate of one that nobody ended.
But the log keeps a delete for 30 days beyond the expiry in the job's name. So only a job that is older than that at the restore may have been deleted unseen, and only such a one is hidden. Had it ended in time, it would have expired a month before.

- It is hidden from its runner too. If it ended late, it would be kept for longer, and a second restore would show it.
- A sweep deletes it once the sweeps' own time has passed that day. If the clock was wrong, it is there again once that is corrected, and goes on when its owner asks for it.
- Noting how far the log has dropped entries would spare a cluster that was merely off for a month. I rejected that: one steward's wrong clock would then cost open jobs at a later restore.

**Tests.** `test_a_restore_brings_back_no_job_that_had_expired`, `test_a_job_that_was_open_in_an_old_backup_stays_deleted` and `test_such_a_job_never_ends_and_goes_only_by_a_sweep`.
