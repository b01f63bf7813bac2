# A revoked key's queued jobs still started

Found by an independent test of jobs (model-run).

**How it showed.** Five jobs in an engine's line ran after their key was revoked.

**Cause.** The account was looked up only before an attempt.

**Fix.** A response or a line looks again twice a second until it starts.

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** One that starts before its front has heard of the revocation still runs.
