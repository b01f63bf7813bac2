# A leader that reached only the store kept the lead

**Found by** an independent test of the operator's tools (model-run). The false list of slices was a lead from reading.

**How it showed.** Of three coordinators on `store_uri`, the leader was cut off from the other two, but not from the database. New workers got no slices.
Once the old ones had left, every chat at the two got `503 slice_uncovered`, for good.

**Cause.** Leadership went only by the store. And the leader called a slice uncovered though it could not hear the dispatchers that might have a holder.

**Fix.** Each steward dials all others, and its heartbeat says whom it hears. If for 10 s a live coordinator of the map is cut from fewer of the others than the leader,
the leader names it as its heir in the seat, and stops. The heir takes over after the usual 3 s, and anyone else, the old leader too, after 9 s.
So there is always a leader, and under fixed cuts the lead moves once. Ties move nothing: two coordinators, or all cut from all. The dead don't count, and an earlier release
is taken to hear everyone. A leader announces no uncovered slices while it does not hear a live coordinator of the map.

On real programs the lead moved 19 s after the cut, also to a peer of the first build of 0.2.1. It stayed while peers died, started or were paused, and when the cut healed.

**Tests.** `tests/steward/test_cut_off_leader.py`, and those of heirs in `tests/store/test_election.py`.

**Cost.** A link between each two stewards, and a new field in the heartbeat and in the seat, which earlier releases ignore. A handover leaves about 3 s without a leader.
A leader of an earlier release still keeps the lead. So [did](cuts-that-move-no-lead.md) one that heard the others' stewards but not their dispatchers.
