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
