# The store decides who pays

## The problem

Six places decided who paid for a token: the engine's flags, a chat's `_Cost` with three callbacks, the fronts' gossip with its refunds, checkpoints, `_Choices` and `Bill`.
Each knew a part, and each [fix](bugs/README.md) added one more message between them. Three bugs stayed, each with a failing test:

- Two attempts whose fronts did not hear each other both paid: 112 tokens for 56.
- A killed front forgot its last 2 s. [Counting each token at once](bugs/a-killed-front-forgot-tokens.md) had been tried and undone, since retries then paid again.
- With the store away, two attempts could show different `cached_tokens`.

The first two have one cause. Use was a sum of increments, so somebody had to know, at the moment of each token, whether another attempt had counted it. Fronts that are cut apart can't know that.

## The design

Every attempt at a request gets the same tokens in the same order. So a request's cost is a maximum, and a maximum can be merged late, twice and in any order.

1. Each attempt has a **meter**. Its **reading** says, for each choice, how its prompt started and how many tokens it has had. Changed readings are appended to the front's file every 0.1 s.
2. Every 10 s a front merges its readings into **pages** in the store. A page holds an account's requests whose ids were bound in one minute of the cluster's [running time](running-time.md). All attempts know that minute, from the binding. For tokens the furthest counts, and for a prompt [what the stored answer shows](bugs/a-retry-found-its-own-work-cached.md), or without one the earliest start.
3. It then copies each page's sums into the account's **total**, which remembers the last state of each page that it has counted.

Neither write adds anything when it is repeated. So a write whose outcome is unknown is simply made again, and so is all that an old or adopted file holds. The numbered batches are gone, with their rules for old files.
A batch's lines have no ids of their own. The batch's record sums their price in the write that stores their results, and any front that runs the batch merges that sum as one request for each day.

**Limits** are kept at each coordinator, and can't wait for the store. A meter charges them in advance, at the start and every 16 tokens, for all that no checkpoint shows to be paid. A page records each reading's share, and the meter puts its limit right from that. Retries and broken-off attempts of limited accounts are written within a second.

**Pages go after two days.** The sweep first closes that minute in the total, so a reading that comes later still is free, and never paid twice. An id that is retried after a day, when its answer has gone, moves to a new page and pays again.
Those days are of running time too, so no wrong clock closes the present minutes.

**`cached_tokens`** is left out of a reply that ends before the store has its answer. There is no full fix: two engines' caches truly differ, and fronts without the store or each other can't agree.

## Options that were not built

These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| A record for each request | One more write for each request, where there are one or two. Running replies would need 500 writes a second for 5,000 chats |
| The attempt whose answer loses the write refunds | That was the first plan. It covers only attempts that finish. One that broke off and one that finished later never meet in a write, and a killed front can't tell its own answer from another's |
| Only retries write a record, and first attempts look for it | Each must write and then read the other's, and both may see each other. And a first attempt's use is in the total before its position is in the store, so a retry pays twice if that disk is lost |
| Open requests inside the account's record | One write, not two. But a late loser needs finished requests too, and a day of those does not fit in a record |
| Pages alone, summed when use is read | `shoal keys list` would read two days of requests |
| The dearest or the cheapest start pays for the prompt | With the dearest, a retry at a cold engine raises the price. With the cheapest, a client hangs up after the prefill, and its retry finds all cached |

## What went wrong on the way

- The first version chose its readings with a generator, made before it waited for the last write. Under load that crashed the front. The random histories missed it, since no front there writes twice at once. A test of faults at every store call found it.
- A reading has a page only once its id is bound. So a client that hung up during that write paid nothing, and its retry found the prompt cached. Now the front finishes that write, and charges.
- Engines had not sent `taken_back` since constraints stopped taking tokens back. Fronts still added it up, and two tests still fed it to them. It is deleted.

## How it was tried

`tests/front/accounts/test_histories.py` draws histories of attempts, kills, lost and old disks, sweeps, and store calls that fail, lose their replies or land late. Of six planted mistakes it first missed one: few histories had two attempts that start the same prompt. Now all do, and that one fails too.

Three real coordinators with toy weights then served twelve clients, who timed out, retried at random fronts and sent some requests twice at once. They had `n` = 3, `logprobs` and background jobs among their requests, and a batch of 200 lines ran beside them. Each completion's charge in the store was compared with its `total_tokens`, allowing three tokens for prefixes that were cached by chance.

| Faults | Completions | Charged right | Tokens too many | Too few |
| --- | --- | --- | --- | --- |
| A front killed and one frozen, a coordinator killed and three frozen for 12 s | 183 | 183 | 0 | 0 |
| Eleven fronts killed, and two frozen | 180 | 179 | 0 | 8 |

In both, the batch cost just what its lines showed, and no account paid more than its replies had. An earlier run was up to 300 tokens short for an account, which led to the hang-up during a binding. That run did not compare single requests, so the cause is inferred.

## What it costs

A front's CPU, with `benchmarks.front.cost` on four cores of a crowded machine. The last two rows are its 5,000 streams without TLS, with both sides running at once. Each figure is one run.

| µs | Before | Now |
| --- | --- | --- |
| A request with an id | 4,720, 5,060 | 4,480, 4,910 |
| A request without | 4,240, 4,530 | 4,290, 4,730 |
| A token under TLS, with a limit on tokens, before the meter had slots | 93, 95 | 111, 106 |
| A token, with a limit | 76, 70 | 88, 81 |
| A token, without | 72, 71 | 79, 78 |

So a request costs the same, and a token 7 µs more, or 11 with a limit: 0.03 to 0.04 of a core for 4,000 tokens a second. The same work takes 4 µs in a hot loop, and a profile put most of the rest in touching each reply's cold objects twice.
The disk was the first guess, and wrong: syncing only every tenth append saved nothing. Appending only an id and a count for each token might save half, at the price of a second kind of entry in the file. It was not built.

**The store** gets no write for a request. An account's round at a front was one linearizable read and one write. It is now a write for each page and one for the total, each after a `peek`, which costs a replica set nothing. A test counts two writes for 1,000 requests.
An account with one short request a round so takes two writes where it took one, and the sweep later adds a write and a delete for each page. One long reply takes two writes in 30 s where it took three (derived). A page has about 40 bytes for each request, and a round for 5,000 running replies took 60 ms of CPU.

- A lost disk lost up to 30 s of the replies that never finished, until [readings got a second copy](copies-of-readings.md). A finished one's charge is [kept with its answer](bugs/a-finished-reply-lost-its-charge.md).
- A limit may hold the same tokens twice for up to about 10 s, or 30 s if two attempts stream at once, or for as long as the store is away.
- A request that gets 503 because its id could not be bound counts against its limit only.
- For a request that is never answered, the fronts' clocks judge which start was the earliest.
- A page holds about 300,000 requests, which is 5,000 a second from one account (derived). Beyond that they were not charged, until [full pages passed requests on](bugs/use-beyond-a-full-page-was-free.md).
