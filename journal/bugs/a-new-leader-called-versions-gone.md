# A new leader called the serving version gone

**Found by** a run of retries through restarts (model-run).

**How it showed.** One of about 2,000 answered retries got the final 410 `version_gone` for the version that was serving, just after a restart.

**Cause.** A front that lacks a version asks the leader. Until its first write of the map had returned, a new leader gave the status of an empty map.

**Fix.** It has no status until then, so the retry gets 503.

**Test.** `tests/steward/test_leader.py`.

**Cost.** None.
