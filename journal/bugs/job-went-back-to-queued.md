# A job went back to `queued`

Found by an independent test of jobs (model-run).

**How it showed.** One coordinator said `in_progress`, and another then said `queued`.

**Cause.** A front knew of the start only by news.

**Fix.** It reads the stored ticket before it says `queued`.

**Test.** `test_a_job_that_has_started_is_queued_at_no_front` in `tests/front/jobs/test_background.py`.

**Cost.** One more read for each fetch of a waiting job.
