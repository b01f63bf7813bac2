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

**A lost front.** At first only the front itself knew, so the job ran if that died, or stayed cut off from the store while others took over its jobs. It now tells its fleet's other fronts before it answers, and whichever reaches the store first withdraws the job. The writes are conditional, so any number may.
A lone coordinator's fronts don't do that for each other. Once the first has died they show its job without a claim, and a late message would then take a job that a client has.

**A retry that fails too.** A tester read that a retry's claim may land while the retry gets 503. The claim kept the job, which nobody had seen.
A claim now has its request's name, and is withdrawn like a job. The job goes once its maker and all its claims have. A fourth retry, or a list, claims it for good, which bounds the writes at four. While the store can only be read, a retry of a job that only claims keep gets 503.

**What is left.** The job runs if every front that knows is lost or stays cut off: a lone coordinator's, one that reaches nobody, or a whole fleet whose jobs another takes over. The message is sent once, and may be lost.
The others can't do better at the time. In one history the store's reply arrived and the client got 200, and in another it was lost. The front is then cut off in both, and they see the same store.
Charging a job only once somebody fetches it would close that, but it would let any account compute for free. A restore of a backup from between the write and the withdrawal also brings the job back.

**Tests.** `tests/front/jobs/test_withdrawals.py`. What is left is in `tests/open/test_charges.py`.
