# A stalled POST brought a deleted job back

Found by an independent test of jobs (model-run).

**How it showed.** A write was held up while its retry made the job and the client deleted it. The write then landed, and the job ran.

**Cause.** A delete left nothing in the write's way.

**Fix.** A deleted response leaves an empty record until its expiry. Only a request that has read that record may replace it.

**Test.** `tests/front/jobs/test_endings.py`.

**Cost.** A few hundred bytes for each deleted response, for up to two days.
