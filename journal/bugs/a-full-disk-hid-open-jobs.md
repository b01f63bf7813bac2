# A full disk hid open jobs from retries and lists

**Found by** a model-run tester of [the withdrawal of jobs](a-job-ran-after-its-503.md), which made it.

**How it showed.** With SQLite on a full disk, the retry of an open job and a list with an open batch got 503. 0.4.0 gave 200.

**Cause.** Each claimed the job by a write before it showed it, in case its front was about to withdraw it.

**Fix.** Only the process that made a job withdraws it, and only if its client got no answer. So a front notes each new job in the memory that it shares with its siblings, from before its first write until it is answered or withdrawn (`jobs/unsettled.py`). The supervisor clears a dead front's notes.
A job without a note is read once more, since a withdrawal may have just ended, and is shown without a write. A retry still claims one that has a note, and a list leaves it out. If the shared table has no room for a note, that job is never withdrawn.
This is only for the embedded store. In MongoDB a dead front's withdrawal may still land, and reads need a store that takes writes.

| Option | Why not |
| --- | --- |
| Only the front that made a job shows it unclaimed | A coordinator has several fronts on one port, and they restart |
| The maker claims each job after its answer | It writes every head twice, with a body of up to 1 MiB, and fails for the job that fills the disk |
| Fronts list such jobs in their news | News may be old, so a reader would wait for the next. A paused front looks like a dead one |

**Checked** on a real coordinator with three fronts, whose folder was on a full tmpfs, while new jobs got 503. Six retries of a job, six of a batch and six lists all got 200, and again after every front was killed. With room again, both ended. Without the notes all 36 got 503.

**What remains.** A batch's retry still writes if a later batch has used the same file, as under 0.4.0.

**Tests.** In `tests/front/jobs/test_withdrawals.py`, from `test_a_job_is_shown_to_its_retry_while_the_store_takes_no_write` on.
