# An upgrade failed a running job with tools

Found by a review of the upgrade (model-run).

**How it showed.** A response with tools or a schema that 0.3.0 had begun failed for good with 410.

**Cause.** Its id was bound to a revision whose replies the new release can't compute. A batch's lines have no bound ids, and were not affected.

**Fix.** The job begins again under a private id, with its seed. Its own id stays bound to the first run, and gets 410 without `background`. An answer is kept for longer than a job may run, so a whole first reply would have been found. Part of one may have been streamed, so each run numbers its events apart, and an old number gets 410.

**Test.** `tests/front/jobs/test_versions.py`.

**Cost.** The tokens of the first run are spent twice.
