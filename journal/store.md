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

## A crowd on a slow store

With one member dead, each command waits for the slower survivor. A retry made three in a row (the insert that finds its
id taken, the read that confirms it, the read of a stored answer) and shared a scan of the checkpoints. On 32
connections, 165 retries are some 16 such waits, and every attempt had 1 s. PyMongo then made it worse:

- The wait for a connection counts against the attempt, so those that got one had little time left.
- A timeout closes the connection. Only two are opened at a time, each with TLS and SCRAM.
- A timeout while one logs in clears the whole pool, and other calls fail with "connection pool paused".
- A caller that gave up left its attempt in the pool's queue.

Commit `3e186d2` moved the queue in front of the timeout. That ends the failures but not the 16 waits. Now queued reads
share a command, as do inserts, and an attempt ends when the primary changes, not after a second. A retry makes the same
calls as before. Old and new ran alternately, three times each, on a busy machine:

| | Old | New |
| --- | --- | --- |
| `retry_crowd`: median pause of 333 chats, watched for 30 s | 28.9; 14.6; 30 s | 3.0; 3.6; 2.6 s |
| The longest | 30; 20.6; 30 s | 4.4; 5.3; 4.3 s |
| Attempts that failed on living fronts | 1,109; 436; 1,249 | 0; 0; 0 |
| Those fronts' CPU | 16.1; 11.7; 16.2 s | 7.7; 6.9; 6.6 s |
| `store_failover`'s crowd, twice a run: answered | 1,490 to 2,004 | 46,800 to 53,200 |
| Failed | 9 to 53 | 0 |

In three earlier pairs, where the client's event loop timed the starving, the new client's worst pause was 5.2 s, and one
attempt got 503. Failover pauses are as before.

With 5,000 chats and no TLS, 1,667 retries paused at most 6.9 and 5.1 s, and none failed. With TLS, 2,500 and 5,000 chats
did not drain within 25 s: attempts timed out at the one client process, which was using a whole core. No front answered 503.
So TLS at that size is not measured.

**Why `3e186d2` was reverted.** In `test_waiting.py` an attempt is as long as the patience, which left no time to queue, so
callers beyond the 32nd failed at once. The hung test was not its fault: see below. The 370 failures straight after
founding did not come back with that commit, in two trials. The old client failed over 100 calls in each of four such trials
at once, from checkout timeouts and paused pools, as a cold pool would. The cause of the 370 is not established.

## A secondary that waits for ever

The test of a cut-off primary hung in 2 of 8 runs at `3e186d2`, and the same cut stalled the new client in 3 of 30. The logs
showed a new primary without a majority. Just after it joins, a secondary often chooses the primary as its source, sleeps
for a second, and then dials it. If the primary has fallen silent by then, but its port still accepts, the secondary's log
reader logs nothing more; one test was still waiting after 110 s. We found no setting or command that ends the wait.

The gate now restarts a mongod that has followed a down member for 3 s while another is primary. With a secondary told to
follow a frozen member, writes paused 9.3 to 11.0 s, against 20 s. Behind the tests' proxy the one stall in 24 cuts lasted 43.5 s:
the restarted mongod had no configuration for 30 s, probably while it dialled the silent member in search of itself.
