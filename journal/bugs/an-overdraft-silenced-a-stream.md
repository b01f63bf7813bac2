# A running job's stream was silent where its account was overdrawn

Found by an independent test of clients' records (model-run).

**How it showed.** The first text came after 0.3 s at the job's coordinator, and after 28 s at the other.

**Cause.** A front follows another's job with an attempt of its own, which waited for the limit on tokens.

**Fix.** No attempt at a job that has started waits for that limit.

**Test.** `test_a_running_job_streams_where_its_account_is_overdrawn`.

**Cost.** Such a job also goes on at once after a takeover, as a running chat would.
