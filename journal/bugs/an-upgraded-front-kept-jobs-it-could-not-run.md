# An upgraded front kept jobs that it could not run

Found by an independent test of [an earlier fix](a-job-waited-out-an-upgrade.md) (model-run).

**How it showed.** 16 of 40 jobs with a schema stalled until their deadlines once their coordinator was upgraded, though an old one still served.

**Cause.** A job went to its acceptor or an heir, whatever its release.

**Fix.** A front that is refused such a job writes the name of a fit front of 0.3.0 into its ticket. It does so only if the id is unbound, or 0.3.0 bound it, since that release would fail any other.

**Test.** `test_a_job_that_needs_an_older_front_is_handed_to_one`.

**Cost.** One write for each such job.
