# A herd made deadlines late, and blamed the store

**Found by** an independent test of the promises (model-run).

**How it showed.** Of 12,000 streams that came to one front in 3 s with a deadline of 5 s, all ended late, by up to 5.9 s. Of 5,000 short chats,
3,312 were told `store_away` by a healthy SQLite store, and so was another account.

**Causes.** A front began every request as it came, so one turn of its loop did the work of thousands, and no timer struck meanwhile.
All of them then queued for the store, and the 5 s that were meant for its absence ran out in that queue. Nothing bounded how many deadlines fell together.

**Fix.** No turn of the loop grows with the herd.

| what | bound |
| --- | --- |
| Requests and hang-ups that a port hears; TLS handshakes | 128 and 16 to a turn, of all addresses together |
| Requests that are parsed, tokenized and bound | 8 to a turn, or 1 while the port is behind, and none while a second's worth of calls, 16 to 256, wait for a store that answers. The rest wait by account, or get 429 |
| Requests that are ended | Each that has left the line books its moment, and a twentieth of a second has 100 |

The waits for the store, for SQLite's thread and for a body count only steps in which the process ran and nobody ahead was served.

The line first refused by its pace at a request's arrival. But the arrivals themselves slow it: only 871 of 5,000 were let in. Now a second look decides.
Refusing every deadline whose own moment is full would have turned away ordinary bursts, which mostly finish long before it. So those book an earlier moment,
and move back if the others have gone by then.

With a fixed 256 calls in the store's queue, one of four runs was late again, beside other load: a key's look-up waited for seconds behind them, and thousands of requests
then woke in one turn. So that queue follows the store's pace, those requests go on 128 to a turn, and a port that is behind repeats its last refusal for the same key and deadline.

**Afterwards**, one run each, on five crowded cores:

| load | result |
| --- | --- |
| The 12,000 streams | None late. 11,852 got 429 |
| The 5,000 chats of 30 tokens at one SQLite coordinator | 3,358 served, 1,642 got 429, and none `store_away`. All of the other account's chats were served |
| 5,000 streams of 4 tokens in 1 s, over three fronts | All served, within 6 s |

**Tests.** `tests/front/queue/test_herds.py`, `tests/store/test_own_queue.py`, and `test_requests_and_hang_ups_of_many_addresses_are_spread_over_turns`.

**Cost.** A request may wait up to 30 s for its headers, and a client that gives up sooner loses its place. When over about 500 requests of one key are still open
at one deadline, the others end with 429 up to a tenth sooner. The pace of ending is fixed, at 1 ms of room each, and is not measured. Refusals take time too:
if requests come faster than a front can refuse them, the refusals are late, though what it has accepted is not.
Each costs about 0.45 ms here. With a second herd and tests on the same five cores, 2,673 of the 12,000 were up to 1 s late, and no stream that had begun was among them.
