# 0.3.0 streamed a new job without its text

Found by an independent test of going back (model-run).

**How it showed.** A stream that was resumed at 0.3.0 skipped its remaining deltas, and said `response.completed`.

**Cause.** [An earlier fix](an-upgrade-split-an-answer-anew.md) hides an answer that 0.3.0 would split otherwise. That release streams a job without an answer as it does a cancelled one.

**Fix.** Such a job also hides the object from which a stream begins. So 0.3.0 fails the stream before its first event, and can still fetch the response whole.

**Test.** `test_release_0_3_0_cannot_stream_a_job_whose_text_it_cannot_see`.

**Cost.** A job's record has one more field. The error at 0.3.0 is a plain 500.

**What remains.** A later test (model-run) opened the stream at 0.3.0 while the job still ran. It skipped the remaining deltas, though its last event had the whole response. That takes a coordinator that returns with 0.3.0.
We read that release's code for a record that would fail only such a stream. An answer without pieces does not, and a failed status would make its fetches call a completed job failed. The test is in `tests/open/test_jobs.py`.

**An independent reading (model-run)** agrees that a completed job which is fetched as failed would be worse. But two records that don't work are no proof that none does.
