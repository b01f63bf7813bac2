# One damaged record failed every chat, and nothing said so

**Found by** a model-run tester, with `damaged_record_stops_leader_unsaid`.

**How it showed.** One bit was damaged in a version's publication. After a restart every chat got 503, `/readyz` said ok, and no log line named the damage. A fleet's card and the wanted version did the same.

**Cause.** Damage is raised as `StoreAway`, and most loops take that for an outage, which they wait out in silence. The leader read those records in each round.

**Fix.** Callers no longer decide whether damage is told of.

- The guard, which every role's calls pass, logs each damaged record once, as an error that names the repair.
- Work without which a process is of no use is marked `vital`: the guard's own checks and counts, the election, the steward's visit and the leader's round. Damage there reaches all roles of that coordinator through its steward, and `/readyz` names the repair.
- The leader does without a damaged publication or choice, since its state has what it needs of them.
- A request's 503 names the repair too.

**Not taken.** Failing `/readyz` for any damage would take a whole cluster out of its load balancer for one old request id. Writing cards and heartbeats anew would hide a failing disk, and need a rule for each kind of record.

**Tests.** `tests/repair/test_unrepaired.py`. One run also damaged a record of each kind in turn, under a lone coordinator with SQLite. Every chat got 200, or its error or `/readyz` named the repair.
