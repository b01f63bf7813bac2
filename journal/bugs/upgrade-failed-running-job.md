# An upgrade fails a running job with tools (open)

Found by a review of the upgrade (model-run).

**How it shows.** A response with tools or a schema that 0.3.0 had begun fails for good with 410. A batch's lines have no bound ids, and are answered.

**Cause.** Its id is bound to a revision whose replies the new release can't compute.

**A failed try.** The job began again under a private id, with its seed, and numbered its events apart. That saved it in a plain and a rolling upgrade. An independent test of jobs (model-run) then got a second answer under one id in three ways:

- A plain stream had shown part of the first reply. No record says so, least of all one that 0.3.0 wrote.
- A delete lost the private id, and the same POST ran once more.
- A coordinator that had been down returned with 0.3.0. It computed the first reply, and joined its stream to the second.

A true 410 is better than a second answer, so the change was undone.

**Why no fix covers every such job.** 0.3.0 did not record how much of a reply it had shown. Its checkpoint lags, and a plain request under the same id leaves no mark on the job. So the store looks the same whether a client saw nothing or almost all, and only the very reply of 0.3.0 is sure to be no second answer.
But the revision changed because some of those replies were wrong: they [broke their schemas](replies-broke-their-schemas.md), or [invented or dropped calls](calls-were-invented-or-dropped.md). Such a job can only get a wrong answer, a second answer or an error.

Many jobs would get the same reply from both releases. Telling which means running the prompts, grammars and parsers of 0.3.0 beside the new ones, since the two can part at any token. That is possible, and has not been tried.

**Test.** `test_a_job_that_an_earlier_release_began_is_answered` in `tests/open/test_jobs.py`.
