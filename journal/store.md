# The store and its start gate

## The problem

Request ids are kept for good and credit must survive any crash, so several coordinators need a replicated store that
fails over in seconds. In earlier experiments every candidate lost all 20 acknowledged writes of a test, and gave an id a
second answer, when a member came back with an old disk beside a member that lagged.

## Which store

From earlier experiments, under the same load:

| | Failover, killed / frozen | Cores, leader | Why not |
| --- | --- | --- | --- |
| etcd 3.4 | 1.1-1.6 s / 1.1-2.0 s | 1.25 | Ids would fill its suggested 8 GiB in 13 days; only an unsupported version installed |
| PostgreSQL with Patroni | 20 s / 22 s | 0.54 | Too slow, and it needs etcd too |
| MongoDB 8, tuned | 2.1 s / 3.1 s | 1.15 | Chosen. It costs the most CPU, and has the SSPL |

## The gate over the network

The prototype ran three gates in one process, with a lock. Three things changed.

**No joining mark.** The plan was a file that ranks a rejoining member last, cleared before its vote returns. That
leaves a moment in which the member is unmarked and has no vote. If all stop then, rule 2 may pick it as one of the
pair, and the pair is no majority of the voters. Instead the leader of rule 2 forces a configuration in which exactly
the chosen members vote. Forcing is safe when all others are stopped. A half-caught-up log is still a true prefix, so it
needs no special rank, and an unfinished first copy counts as empty.

**Plans name each stop.** A stopped member draws an id, and a plan lists the ids that it counted. Any restart voids the
plan. The leader announces it, and looks again before it starts.

**The first start is rule 2 with all logs equal.** The clients' user is made only once all members vote, so a cluster
that says it is ready can lose a member.

The gate logs in as MongoDB's internal member user. The localhost exception would not do: members bind other addresses,
and a member outside the configuration cannot read its users.

## What failed

- A rejoining member first looked for a token that its probe had written. `shoal store status` probed under the same
  name and overwrote it, and the member never voted again: 2 of 9 trials. It now looks for the probe's entry in its log.
- With the earlier tuning (`oplogNetworkTimeoutBufferSeconds=1`, heartbeats every 500 ms), killing and freezing the
  primary looked fine, but cutting it off stopped writes for over 7 s in 2 of 10 trials. A secondary's log reader timed
  out after 2 s, just before heartbeats marked the primary down, so it chose that primary again and hung. With a
  buffer of 2 s and heartbeats every 250 ms the order is the other way round. The longest pause in
  33 further trials was 4.2 s, and a frozen primary costs 3.3 s instead of 2.8 s.
- The benchmark hid that at first: it took the longest gap between writes, and an outage that never ended had none.
- After a primary freezes or is cut off, the other secondary keeps trying to report its progress to it. Commits then
  travel on heartbeats, and take about 50 to 300 ms instead of 5. We found no setting for that.
- The benchmark's writers sometimes went on after they were cancelled. PyMongo uses `asyncio.wait_for`, which on Python 3.11
  can swallow a cancellation. Each attempt now runs in a shielded task, so a caller's deadline always arrives.
