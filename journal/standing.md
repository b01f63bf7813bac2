# Where a device's right work is counted

**The problem.** [Probation](bugs/a-liar-with-new-ids-stopped-all-chats.md) asks a liar's neighbours for right work, and each dispatcher counted that for itself. But a dispatcher is the primary of one cell and the standby of another.
Liars in the first cell raised its demand to 4,096 pieces, while the second cell's devices had done nothing there. After a failover it set them all aside, but for one holder a slice. A restart lost the counts in the same way.

An independent test (model-run) showed it, with three coordinators and 30 honest devices of one network, each paid for about 29,000 pieces. Eight others lied once at each layer, and then one coordinator was killed.
These are single runs, on four cores:

| Chats a second | Before the kill | 10 to 40 s after it | Chats that failed then |
| --- | --- | --- | --- |
| Each dispatcher counts for itself | 4.3 | 0.1 | 48 |
| The ledger's credit counts | 4.4 | 4.2 | 0 |

**The choice.** The ledger already has every device's right work, and outlasts every process. A dispatcher names the devices that it has set aside in its reports, about once a second, and the leader answers with their credit (`market/standings.py`).
A standby ranks its holders too, so it has asked before any failover. A new id has no credit, so a liar gains nothing by one. No stored format changes, and credit from before an upgrade counts.

Only that was built. The other options were rejected on paper:

| Option | Why not |
| --- | --- |
| Each dispatcher reads the ledger | A read takes all open batches: [50 to 440 ms](../benchmarks/cluster/ledger.py) at 40,000 devices. Two lies at each of 120 dispatchers would start 120 such readers |
| Read only the folded totals | They are minutes old, so a young fleet would still be set aside |
| The market spreads the counts, as it does bars | They would end when all coordinators stop, as in every upgrade |
| A record for each device, written as it passes each level | A second count of the same work, which is empty after an upgrade from 0.3.1 |
| The device carries a signed voucher | Workers of 0.3.1 would not |
| A standby applies no probation, or keeps one for each cell | The liar would start afresh at each cell. And a restart would still lose the counts |

**Cost.** Nothing while no device is on probation. Otherwise the leader reads the ledger, and then rests for ten times as long, from 0.5 to 30 s. It also keeps the totals in memory, as a front does.
A veteran that reaches a dispatcher during probation gets only trials until the answer comes. While the leader or the store is away, none comes.
An id that has done 4,096 pieces keeps that for good, so each of its lies costs a rollback, as it did at a dispatcher that ran for long.

**What it does not mend.** Two open tests looked related, and still fail. In one, a liar's far holder keeps near neighbours aside that have done too little anywhere. Nothing tells those from the liar's new ids.
The other is about bars, which this leaves alone.

**Tests.** The last of `tests/dispatch/test_probation.py`, and `tests/steward/test_standings.py`.
