# Two cuts moved no lead

**Found by** reading [the fix that moves the lead](a-cut-off-leader-kept-the-lead.md) (model-run).

**How it showed.** A leader that reached the store kept the lead if it was one of two, or if only the ports of the others' dispatchers were cut. Those dispatchers then got no grants.

**Cause.** The lead went by the links between stewards, and a link that failed either way counted against both ends. So two always tied, and a dispatcher's port did not count.

| Option | Verdict |
| --- | --- |
| A leader leaves when its market lacks a link | Nobody knows whether another would do better, so the lead would [go round](the-lead-moved-for-the-worse.md) |
| Delete the handover, and pass reports and grants through the store | It would bring grants under any cut. But `/v1/status` and the names of uncovered slices come from the leader too, and the handover mends those. The store would also carry every device's report. Not built |
| **Each steward keeps an idle link to one dispatcher of each other coordinator** | Chosen. It reaches a coordinator only if it reaches that dispatcher too. On a tie, the one that can dial more leads |

No stored or wire format changed. A leader of 0.2.1 moves the lead only for fewer cuts, which the new order also prefers, so a mixed cluster sends it round no more than before.

**Measured.** Three real coordinators ran in network namespaces, and only the leader's way to the others' dispatchers was cut. In one run the lead moved after 21 s, and stayed for the remaining 49 s.

**What is left.** Where no coordinator can dial all dispatchers, as between two that are cut both ways, some get no grants. A cut of only some of a coordinator's dispatchers is missed unless it takes the last.
Of three or more, one whose dispatchers nobody else can dial does not get the lead.

**Tests.** The two in `tests/cluster/test_cut_off_leader.py` with `dial` in their names. They replace two expected failures, one of which gave the stewards' word by hand, so that no steward could have noticed the cut.
