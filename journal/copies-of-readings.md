# A reading has a copy on another coordinator

## The problem

A running reply's [reading](charges.md) reached its front's disk in 0.1 s, but the store only every 30 s. A finished reply's charge is [kept with its answer](bugs/a-finished-reply-lost-its-charge.md).
One that never finished had a single disk, so losing that made up to 30 s of it free. The manual listed this as a limit, and a test was expected to fail.

## The design

Readings can be merged by anyone, late and twice. So a second copy needs no agreement on who owns it, and no confirmation.

- Each front has a **keeper**: a front of another coordinator, chosen by a hash among those that it hears. It sends changed readings there in the loop's next turn. They go as gossip, by the keeper's own engine, which now passes such a message to that front alone.
- Once a second it sends all that the store lacks. That makes up for lost messages, drops what the store has, and shows that it lives.
- The keeper appends the bytes to a file, unread. If their owner is silent for 5 s, it merges them into the pages. A wrong guess adds nothing.
- A copy is named by its owner's process, so a front that comes back with an empty disk replaces none.
- A front that hears no other coordinator writes its copy into one record of the store, at most every 0.1 s, and the sweep merges that. This is for a lone coordinator under `store_uri`. With SQLite the store shares its disk, so nothing is written.

While all is well, the store gets no call for any of this but one scan in each sweep, and no token waits.

## What it gains and costs

`benchmarks.front.lost_disk` has three real coordinators on MongoDB, with engines that compute nothing. One front has 600 streams and 1,000 tokens a second, evenly spread, so that few share a message. After about 25 s its coordinator is killed for good.
These are two alternating runs of each, on four cores of a crowded machine.

| Copies | Tokens not charged, of about 25,500 | That front, cores | The other two fronts | All three engines |
| --- | --- | --- | --- | --- |
| None | 2,025 and 2,551 | 0.22, 0.20 | 0.04, 0.03 | 0.27, 0.24 |
| At most every 10 ms | 2 and 9, and 13 in an earlier run | 0.20, 0.19 | 0.07, 0.07 | 0.25, 0.22 |
| **At once** | **0 and 0** | 0.24, 0.24 | 0.12, 0.12 | 0.29, 0.29 |

The first version paused for 10 ms. Sending at once costs about 150 µs a token in all, where the pause cost 30, most of it at the keeper. A real token takes 60 rows of 450 µs, so that is 0.6% (derived).
And a cluster with 64 fronts has about one token in 10 ms at each, so the pause would have saved it little. It was deleted.

## Options that were not built

These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Write pages more often | Two writes for each account and round: 1,000 a second for 500 accounts at a round a second, and still a second lost |
| Readings in the checkpoints' record, which is written anyway | That comes every 2 s at best, and more rarely as replies grow. Nothing is kept while the store is away |
| Only the record in the store | Ten writes a second for each front, and the same gap while the store is away |
| The chat's mirror charges what it has | It knows computed tokens, and not delivered ones. Scored replies have no mirror, and engines would need tariffs and the store |
| An engine holds the copy, and passes it on when the front's link closes | One hop less, but only in memory. A loss of power everywhere, with one disk lost, would lose it |
| Each token waits until its keeper confirms | A round trip for each token, and chats stop in a cut. It then charges for a token that was never written, so it is not exact either |
| Charge the whole `max_tokens` ahead, and pay back | A lost disk then charges too much, which is worse |

## What is left

[No rule is exact](admitted.md#no-fix-is-possible) for a machine that is lost between a token and the news of it. A keeper that dies is replaced within 4 s, and at once if its engine's link ends. Until then the owner's disk is the only one.

## Tests

`tests/front/accounts/test_copies.py`. Its first test replaces the one that was expected to fail. That one never took its front away, so no keeper would have had a cause to charge.

## A second reader's runs

These used real processes, a toy and the clients of `benchmarks.cluster.upgrade_charges`, each request with an account of its own and retried until it ended. Every request paid exactly its price. As retries pay what is missing, this shows no double charge, but not that a copy was used.

| Store | Faults | Requests | Tokens |
| --- | --- | --- | --- |
| Three members | Two frozen in turn for 9 s. Then all killed, and one returned empty | 79 | 5,987 |
| Three members | Twice, one frozen, and another then lost with its disk | 123 | 10,573 |
| One coordinator on `store_uri` | Frozen for 9 s. Then killed, returned empty, and given its model again | 49 | 3,975 |
