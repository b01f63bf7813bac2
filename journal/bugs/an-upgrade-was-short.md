# An account was short after an upgrade

**How it showed.** In one upgrade from 0.3.1 under load, an account had paid 70 tokens less than its replies showed. That run's records are gone. The guess was that a front of 0.3.1 forgets its last 2 s of use as it stops.

**How it was traced.** `benchmarks.cluster.upgrade_charges` stops a real 0.3.1 under load, upgrades it, and starts it. Sixteen clients send streams, streams that hang up and are retried, jobs and batches, each with an account of its own.
What 0.3.1 had counted is read from the upgrade's backup and its fronts' files, with its own code. The new release must keep all of that, and add all that 0.3.1 had neither finished nor called paid.

| Store | Seed | Requests | Tokens that 0.3.1 counted | Of those, only in files | Lost by 0.4 | Requests that paid too little, and by how much in all | Too much |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SQLite | 1 | 244 | 19,109 | 0 | 0 | 14, by 31 | 0 |
| Three members | 2 | 71 | 4,908 | 0 | 0 | 3, by 3 | 1, by 25 |
| Three members | 3 | 80 | 5,500 | 0 | 0 | 1, by 1 | 2, by 73 |
| `store_uri` | 4 | 269 | 20,820 | 0 | 0 | 13, by 61 | 2, by 62 |
| Three members, stopped over 5 s | 5 | 65 | 3,939 | 204 | 0 | 0 | 0 |
| The same | 6 | 49 | 3,047 | 156 | 0 | 3, by 3 | 6, by 80 |
| The same | 8 | 134 | 9,641 | 0 | 0 | 6, by 6 | 0 |
| `store_uri` | 9 | 250 | 18,527 | 0 | 0 | 13, by 14 | 0 |
| `store_uri` | 10 | 158 | 11,881 | 0 | 0 | 6, by 11 | 2, by 104 |
| SQLite | 11 | 274 | 20,441 | 0 | 0 | 8, by 8 | 0 |
| `store_uri` | 12 | 111 | 7,502 | 0 | 0 | 10, by 13 | 2, by 44 |
| `store_uri` | 13 | 121 | 9,079 | 0 | 0 | 10, by 10 | 0 |
| `store_uri` | 14 | 107 | 6,966 | 0 | 0 | 7, by 7 | 0 |

The first four had 20 s of load, and the others 10 to 15 s. All had `drain_s = 1`, so that the stop interrupts replies. A run with seed 7 did not end, since its checkout was changed under it, and its engines no longer started.

**Cause.** The guess was wrong: a clean stop of 0.3.1 kept its use, in the store or in a file. But 0.3.1 charges too little when an attempt breaks off and is retried, upgrade or not.
Its engine calls a token or a whole prompt paid once it has sent it, though no front heard of it ([as was read before](a-finished-reply-lost-its-charge.md)). All but one of the short requests had hung up, and that one was retried while coordinators stopped.
Most had ended before the stop. For four others 0.3.1's own checkpoint called one more token paid than it had counted. One run's shortfalls sum to 61, so this fits the 70. That is inferred, since that store is gone.

**Too much.** Some requests that the stop interrupted paid their prompt or their last tokens twice. 0.3.1 had counted those, but its last checkpoint had not reached the store, or their id was not yet bound.
It keeps use only as each account's sum, so nothing tells such a request from one that had not begun. [The upgrade's steps](../../docs/upgrading.md#the-outage) say how to avoid it.
One job, on seed 10, paid all its 75 tokens twice. Its id was bound, and it had no checkpoint. [The cause is below](#the-job-that-paid-twice). The benchmark fails if a stored answer is charged again.

**One fault of 0.4** was found by reading. If a front could not read an old front's file, as when it had too many open, it took that for empty and deleted it. Now it tries again.
`test_an_earlier_releases_file_that_cannot_be_read_for_a_moment_is_kept` failed without that. No run showed it.

## The job that paid twice

A second run with seed 10 had two such jobs, which paid 61 and 67 tokens too much. So we made a copy of 0.3.1 log the step at which each attempt was cancelled, and what it was charged.
It ran under `store_uri` on crowded cores, with 32 clients that sent only jobs of 16 tokens, and was stopped within 5 s of the first.

The stop cancelled 14 attempts. All 14 were binding their ids, had their whole replies already, and were charged in full. None had a checkpoint. Exactly those 14 paid twice, and the other 36 jobs once.
0.3.1 offers a chat to an engine before it binds the id, but begins its checkpoints only afterwards. A stop cancels jobs at once, without waiting for `drain_s`, and the write of the id still lands.
The first run's records are gone, but it showed the same signs.

0.4 can't tell such a job from one that was still queued, and so can't know what it paid. 0.4.1 [counts both as paid](an-upgrade-charged-open-requests-twice.md). Its own attempts are safe here: one that is cancelled while it binds charges the page that its retry will use.

One try showed nothing: freezing MongoDB from 0.8 s before the stop, to hold up the binding, left all 112 jobs charged rightly.
