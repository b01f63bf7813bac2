# A job under an id that was bound already lost its version

Found by an independent test of clients' records (model-run).

**How it showed.** A plain response got 504, and was sent again with `background`. It waited for a free chat, a publish retired its version, and it failed with 410.

**Cause.** A job's ticket named its version only once the job's own attempt had opened.

**Fix.** The ticket names it from the acceptance on. A plain request that binds a waiting job's id writes it into the ticket too.

**Test.** `test_a_waiting_job_keeps_the_version_that_a_plain_request_bound`.

**Cost.** An old version stays until such a job has run.
