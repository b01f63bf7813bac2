# An upgrade fails a running job with tools (open)

Found by a review of the upgrade (model-run).

**How it shows.** A response with tools or a schema that 0.3.0 had begun fails for good with 410. A batch's lines have no bound ids, and are answered.

**Cause.** Its id is bound to a revision whose replies the new release can't compute.

**A failed try.** The job began again under a private id, with its seed, and numbered its events apart. That saved it in a plain and a rolling upgrade. An independent test of jobs (model-run) then got a second answer under one id in three ways:

- A plain stream had shown part of the first reply. No record says so, least of all one that 0.3.0 wrote.
- A delete lost the private id, and the same POST ran once more.
- A coordinator that had been down returned with 0.3.0. It computed the first reply, and joined its stream to the second.

A true 410 is better than a second answer, so the change was undone. A fix would have to keep the earlier revisions' samplers, and finish the first reply.

**Test.** `test_a_job_that_an_earlier_release_began_is_answered` in `tests/open/test_jobs.py`.
