# A job ran and was charged after its client got 503 (partly open)

**Found by** a reading of what the journal admitted (model-run).

**How it showed.** A job's head landed, but the store's reply was lost. The client got 503 and no id. The job ran and was charged, and a retry without an `Idempotency-Key` made a second one.

**Cause.** A write that timed out may still land, and nothing took it back.

**Fix.** If a new job's request fails with a 5xx or is cut short, its front remembers the job, does not run it, and withdraws it once the store answers (`jobs/withdrawals.py`).
It writes a gravestone, also where no head is, so that no late write brings the job back. A later retry replaces that gravestone with a new job.
A retry that finds the job first claims it in its head, and so does a list of batches. Claim and withdrawal are conditional writes to one record, so no client is shown a job that then vanishes.

| Option | Why not |
| --- | --- |
| Cancel it | A retry under the same id would get a cancelled job, for good |
| Delete its head | A delete has no condition, so it could take a claimed job, and a late insert would follow it |
| Run a job only after a second write confirms it | That write can time out too, and costs every job a write |

We also kept a front from starting a job that it was still storing. `test_a_job_whose_head_comes_just_after_it_was_missed_is_run` needs that start, and a front whose scan works can also finish its write. So it was undone.

**Cost.** One write when a retry or a list first sees an open job, and three for a failed acceptance. A head has two more fields. Nothing changes for a job that is accepted at once.
A model-run tester of the fix found the price of that write: while the store can only be read, as with SQLite on a full disk, such a retry or list got 503, where 0.4.0 gave 200. [That is mended](a-full-disk-hid-open-jobs.md), and a lone coordinator no longer makes that write.

**What is left.** If the front dies, or stays cut off from the store while the others take over its jobs, the job runs. It is withdrawn if it is still open when that front is back, and pays for what it has used.
The others can't do better at the time. In one history the store's reply arrived and the client got 200, and in another it was lost. The front is then cut off in both, and they see the same store. Paying back afterwards is possible, and was not built.
A restore of a backup from between the write and the withdrawal also brings the job back.

**Tests.** `tests/front/jobs/test_withdrawals.py`: six cases failed without the fix. What is left is in `tests/open/test_charges.py`.
