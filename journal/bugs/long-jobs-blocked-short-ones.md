# Four long jobs held up all others of their account

Found by an independent test of jobs (model-run).

**How it showed.** While the largest engine was away, a short job was never tried, and failed by its deadline.

**Cause.** A refused job kept its turn, as if the refusal held for all jobs.

**Fix.** It keeps its turn only while the fleet has no room, or its account is overdrawn. One that does not fit a fleet with room also frees its chat. A batch's lines needed [a later fix](long-lines-blocked-short-ones.md).

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** Jobs that are refused by a fleet with some room start in a looser order.
