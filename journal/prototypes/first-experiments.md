# The experiments before the first design

These prototypes were made before any of the product, on a busy shared machine, and all figures here are theirs. Each section links to what was then built.

## What other systems taught

We read hivemind, Petals, lumabri, exo, mesh-llm, AI Horde and BOINC, and their users' reports. None had single experts as its grain together with leases, exactly-once credit and many chats at once.

| What we found | What Shoal does |
| --- | --- |
| Measured: with one server paused, hivemind's layer skipped its experts, and returned a result 4.5 to 6.8% off, with no error | It waits or refuses |
| Measured: 64 rows sent to hivemind singly and as a batch all differed in their bits | Integer arithmetic |
| Reported: Petals' servers choose their own layers, and rush to the same gap | One market grants leases, and counts downloads under way |
| Reported: servers behind NATs cause retries, or vanish | Workers only dial out |
| Reported: AI Horde moved to an append-only ledger, after editing balances in place had caused deadlocks | [A ledger](../credit.md) from the start |
| Reported: users ask for phones, an OpenAI API, a dashboard, and the reason why a worker is idle | It has each |

hivemind took 12 ms for a call, and made about 2,100 calls for each second of its client's CPU. A bare asyncio loop made 70,000, so beating hivemind proves little. It still became [the peer to measure against](../figures-of-0.1.md#beside-hivemind).

## Arithmetic

All of Granite 3.1 1B in rotated int8 cost 0.2 to 0.6% of perplexity. None of 2.4 million logits changed when a prompt was put in a batch, and plain JavaScript gave the same bits as C in all 33,448 calls.
Freivalds' test missed none of 147,584 flipped bits. At full width it took 24 to 27 µs, against about 3,000 to compute the expert again.

Numba was about as quick as C, but cost each process 40 to 70 MB and up to 4 s of its start, and has no 128-bit integers. So the kernels are C, and NumPy is their specification.
[Exact by arithmetic](../arithmetic.md) has the recipes that lost, and [checking every result](../checking-results.md) the other ways to check.

## The market

A simulation played 960 slices, an origin of 40 Gbit/s, and five seeds. The naive rule gives each volunteer the slice with the fewest live holders.

| Event | Naive | A priced market |
| --- | --- | --- |
| 40,000 devices start cold: all slices are covered after | 5,996 s | 144 s, which is the least possible |
| 3,000 of 3,600 phones drop out and return: downloads | 3,000 | 30 |
| Demand shifts to other experts: the share of it carried | 46% for good | 31% at first, and all after 622 s |

The rules mattered more than the formula. Ignoring downloads under way made 59,560 of them in place of 1,525. Without a limit on downloads at once, a thin fleet was covered after 538 s in place of 145.
Without a pause in moves while a carrier returns, there were 653 downloads in place of 30. [Pricing](../pricing.md) repeats this on the real code.

## The store

[The store](../store.md) has the choice between etcd, PostgreSQL and MongoDB. The prototype of its start gate was 90 lines, and went through four power cuts with MongoDB:
a plain one, one with an old disk, one with an empty disk, and one during a rejoin. It served again after 5.7 to 7.1 s, and lost none of 3,629 batches and 1,779 ids.

## The wire

[The wire](../wire.md) has the choice of WebSocket libraries. Three more findings lasted:

- A frame's round trip cost 40 to 60 µs with TLS, and scheduling a call only 2 to 4 µs in plain Python. So the design saves frames first.
- 3,000 TLS handshakes at once froze an event loop for 8.2 s. Accepting 16 a turn cut that to 1.4 s, and with OpenSSL 3.6 to 79 ms.
- Some stacks took 2 to 12 page faults a round trip, until glibc's malloc thresholds were raised. aiohttp then went from 64 to 44 µs.

For streaming replies, aiohttp, Starlette and FastAPI all cost 54 to 60 µs an event. aiohttp took 17 kB a stream and FastAPI 34, so the front uses aiohttp.
