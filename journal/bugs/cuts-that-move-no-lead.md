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

**Two that are cut both ways** were mended later. No lead helps there.

| Option | Verdict |
| --- | --- |
| The leader takes all cells from dispatchers that it can't dial | It is the least code. But if it is the leader that has lost its network, it stops the one coordinator that still served |
| **The follower's steward stands in, as it does when no leader can be elected** | Chosen. Each cell has a dispatcher on both, so the market places devices through its own, and the stand-in leases what they then have |

It begins after 10 s, so that an ordinary election makes no dispatcher report all its devices twice. Its grants change no assignment that a dispatcher has already sent, since a device between leases would take the older word.

Two real coordinators on `store_uri` were cut in network namespaces, and all three workers were replaced, once before and once after. Before, the follower gave 503 until the cut healed, 55 s later.
Now it served again after 16 s, and within 8 s of its dispatcher's crash. The leader served in both. The tests have `stand_in` or `stands_in` in their names.

**Later,** reports and grants got [a way through the store](a-cut-left-new-devices-without-slices.md). That serves three or more that are all cut from each other, a cut of only the dispatchers' ports, and a coordinator whose dispatchers nobody can dial.

**Later still,** a steward came to watch every dispatcher of its fleet. With one of each coordinator, it missed a cut that spared that one.

**Tests.** The two in `tests/steward/test_cut_off_leader.py` with `dial` in their names. They replace two expected failures, one of which gave the stewards' word by hand, so that no steward could have noticed the cut.
