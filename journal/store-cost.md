# What the store's CPU goes to

On `fifth`, the three `mongod`s of 0.2.1 took 33 µs a row, or about 1.4 cores. A request made 5.4 entries in the log, so requests got the blame.

## Where it went

Three coordinators of 0.2.1 on three cores of a crowded machine, with engines that compute nothing. Single runs of 10 to 15 s:

| load | cores of the three `mongod`s |
| --- | --- |
| None | 0.41 |
| Twelve writers of credit, each with 1,500 devices and a commit a second | 1.10 |
| Those, and 33 requests a second with ids | 1.28 |

So the guess was wrong: requests added a seventh. What costs is a round of replication, which wakes about ten threads on each member and flushes three journals.
The stewards make about 46 a second (counted in the source), so one takes about 9 ms. A linearizable read is such a round, and so is a scan.
Writes that meet share one:

| 120 inserts a second, beside the stewards | cores | an insert's mean time, ms |
| --- | --- | --- |
| At random times | 1.39 | 12 |
| Each waits for a multiple of 50 ms | 0.57 | 30 |
| Of 100 ms | 0.64 | 59 |

With 3 inserts a second, the same run read 0.77, which shows how noisy the machine was.

## What was changed

| change | saves, each second of that load (counted) |
| --- | --- |
| The guard's routine check reads by `peek`, which may be stale. Anything that looks changed gets the linearizable check | About 36 rounds |
| So does the mark's beat, whose write would fail if it were stale | 6 rounds |
| Dispatchers and stewards begin their rounds at multiples of their period on the wall clock | No command, but they share rounds |
| A front with 32 running chats holds bindings and answers for a tick of 50 ms | 66 inserts became 45 |
| The tick is 250 ms if tokens are 0.2 s apart and its line is calm | 45 became 15, and all commands that write fell from 151 to 82 |

The last two delay a stream's headers and its last event by up to a tick. The prompt is read meanwhile.

`python -m benchmarks.cluster.store_load`, alternately on four cores of a crowded machine:

| | cores of the three `mongod`s |
| --- | --- |
| 0.2.1 | 1.50, 1.63, 1.54 |
| With all changes | 0.59, 1.08, 1.03 |

That is 0.66 of 0.2.1's, where the aim was half. Without the long tick, two single pairs gave 0.90 and 0.96. On crowded cores processes wake late,
and miss each other's rounds. On `fifth` itself they first took 0.70 of 0.2.1's cores.
Later runs, on a machine whose host withheld 3 to 5 cores, gave 0.9 cores against 1.6, or 16 µs a row against 33. Neither had the changes below.

## The stewards' rounds

Three coordinators with no model and no device used 0.7 to 1.4 cores in their `mongod`s. A listener on the driver's commands showed why. Until a model serves, stewards visited
ten times a second, to speed a first start. And each visit took three rounds, one after another.

| Of three stewards, each second (counted by that listener) | commands that need a round |
| --- | --- |
| With no model | 130 |
| They hurry only once a model is published. This is also what a serving cluster made (derived) | 35 |
| A visit reads its five records together. The mark is read once more only after news, which another store may have sent | 6 fewer |
| A follower peeks at the leader's seat. Only if that shows no renewal does it read as before, so takeovers count the same beats | 3 to 4 fewer |
| The leader's scan goes beside its second read | None fewer, but it shares a round |
| The mark's beats take turns by the clock. Loops that shared a round had fallen into step, so about two beats in three were tried again | Not counted |
| The leader renews its seat, and fronts write their checkpoints, at the stewards' tick | None fewer, but they share rounds |

The guard's three peeks also share one command now. The changes were timed only together, and the first two rows below lack the checkpoints' tick:

| Cores of the three `mongod`s | Before | Now |
| --- | --- | --- |
| Three coordinators with a model and no load, in two pairs on two crowded cores | 0.45, 0.47 | 0.32, 0.36 |
| The same under `store_load`'s load, with six fronts | 0.71, 0.70 | 0.61, 0.67 |
| [At 250,000 devices](growth.md#the-store-misses-its-limit), in one pair on a quiet machine | 2.96 | 1.82 |

**Why they are safe.** A stale peek can only show a renewal that did happen, so it may delay a takeover, and never hastens one. Followers still sleep whole beats.
Records that differ from the last ones are believed only once the mark has been read after them. A first form ran the mark's whole check beside the other reads, so a read that failed could leave that check writing in the background.
Now all five records are read first, and then judged.

The tests of the store, the stewards, the ledger and upgrades passed unchanged. So did one run of `python -m checks local --seed 12111 --seconds 190 --calm-s 40 --lease-s 8 --faults nodes`.

On the crowded machine a lone write or linearizable read cost the primary 6 ms and each secondary 4 ms, and a peek cost 0.3 to 0.5 ms. A value of 50 kB added a tenth, and one of 400 kB doubled it.
We guessed that some setting of `mongod` wasted time, but its profile is flat, with 43% in the kernel, mostly to switch threads. Replacing a document cost the same as updating it.

An idle dispatcher takes 4.5% of a core, where 0.2.1's took 2.6%. The likely cause is its 200 naps a second, by which it tells that it [limps](limping-coordinators.md).
They were left alone: an idle standby must know that too.

## Not tried

- The tally is a second round after each write, and 25 of the 82 commands. It could travel in the same command.
- Leaving answers out of the tally would save little once they share a tick with bindings, and would hide a store that lost one.
- A tick of 125 ms for tokens that are 0.1 to 0.2 s apart. If `fifth` gets that fast, its fronts fall back to 50 ms, and the store's share will rise. But a longer tick delays first tokens.
- `oplogBatchDelayMillis` would make secondaries share rounds, but delays every write of every cluster, and can't be changed while `mongod` runs.

## Two cores beside a limping coordinator

[That figure](limping-coordinators.md) still has no sure cause. On two cores, a primary that was stopped for 60% of the time used 0.47 cores in place of 0.33, which is 1.2 while it ran.
Without any limp, 15% of its samples were in `sched_yield`, mostly where WiredTiger's threads spin for a lock. Our guess is that a limp wakes all waiting writers at once, and that on 32 cores they all spin.
It was not profiled there, and nothing was changed.
