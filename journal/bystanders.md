# The black-box check, with a greedy account

## The problem

The dispatcher, the engine, the grammars and the limits had all changed since the check last ran, and it had no client that tries to
stop the others. Its last known failure was `recovers` on seed 405, at `e50028a`.

## What it now asks

| option | verdict |
| --- | --- |
| Judge only deadlines | Not enough. An engine that is stopped for 20 s gives every bystander a punctual 504 |
| One kind of greed at a time | It would name the culprit, but a short run would meet some kinds only during faults |
| **All kinds at once, through the whole run; a short request must also complete in 8 s whenever nothing else is amiss** | Chosen |

Against `e50028a` this breaks `bystanders: in time` 7 times in 194, and `bystanders: served` 12 times in 25 (seed 1, the CI's run of nodes).
Three other promises had no check under faults: that no old disk revives a revoked key, and that tool calls and one choice of many are exact.

## What it found

**A keyless address made others miss deadlines.** A deadline of 0.5 s ended after 0.93 s, and one of 1 s after 1.37 s. Each load was then sent
alone to an idle front, and the slowest new connection timed:

| load | before, ms | change | after, ms |
| --- | --- | --- | --- |
| 100 unfinished uploads, with TLS | 265, 577 | Pause reads while the address is in debt. This was the first guess, and was dropped | 174, 468, 313 |
| | | Charge a handshake 3 ms, about what it costs, and not 1 ms | 51, 41, 95 |
| 30 unread retries | 300 | Large answers go one to a turn of the loop | 170, 133, 150 |
| References, patterns or 128 choices | 14 to 19 | None | |

The price is that one address gets 111 keyless handshakes a second from a front, and not 333. `benchmarks.front.greed` has no TLS, and so had missed it.

**Innocent chats got 422 `engines_lost` after one crash.** The first guess was that a crowded machine had kept a second engine silent, and the run failed
again with silence counted as half a loss. In truth a steward had hung, its coordinator had left the map, and fronts took their own closing of the link for a death.
An engine that leaves the map is now no loss.

That 422 is an explicit error in the sense of the second promise: it is documented, it comes in time, and the id still gets its answer on a retry. But it
also reaches a chat that merely met two real faults in a row, and clients don't retry it. So the judge wants both faults on record, after the reply's last token.

## The check's own faults

Seed 612 failed twice by these. The recorder stood still for 3.3 s while its devices started, and then blamed a front for its own timeout; it now waits that
much longer for the real answer. And five probes were slow behind their own account's crowd, as they were between spells; a crowd no longer counts as a calm.

Three earlier changes had made it laxer, and were undone:

| change | what slipped through | now |
| --- | --- | --- |
| `accounts` allowed for chats that move | A long prompt was not judged during any fault or slow probe (37 of 82 chats were judged on seed 405), and a wholly cached one always passed | Only a fault of an engine or a steward excuses either |
| Crowds and rushes were cut short at the end | Their last deadlines, and recovery beside them | They run on while recovery is tried |
| A pause lengthened a front's time to start | Also for one that was listening already | Only for one that was not |

## Seed 405

The options of the failing run were never written down. The one guess that was tried, `--seconds 150 --lease-s 8 --fleet small --crowd 100 --set kv_cache_gb=0.004`,
passes at `e50028a`, so that failure was not reproduced and its cause is not proved. The suspect, a first token held as long as the fleet had been frozen, has a limit again.
With `--seconds 420` at `554d1e3`, each front answered within 0.5 s of being asked after the freeze.

## The last runs

All four are at `f7e0e58`, side by side on 18 cores, whose load reached 60. None broke exactness, fencing, credit, waiting or recovery.

| options of `python -m checks local` | verdict |
| --- | --- |
| `--seed 405 --seconds 420` | Failed `greed: answered`, 1 of 98 |
| `--seed 701 --seconds 380 --calm-s 40` | Failed `greed: answered`, 2 of 123 |
| `--seed 702 --seconds 240 --lease-s 8 --fleet small --crowd 100 --set kv_cache_gb=0.004` | Passed |
| `--seed 703 --seconds 300 --calm-s 40 --lease-s 11 --fleet small` | Failed `greed: answered`, 2 of 97; and `ends: in time`, 3 of 2,653, all of them bystanders |

Each of the five costly requests was a large whole answer that broke off at about its deadline. The front then writes `error: {…}`, but the recorder's
HTTP library dropped a body that broke off, so the records can't show that it came. The recorder now reads to the last line, and the API's page names the case.

A second reading found that recorder too lax: it passed any documented error at any time, and its HTTP/1.0 skipped the chunks. Now only 504 `deadline`, when it is due, may
break off an answer. One laxity stays: a run with `--crowd` need not reach `bystanders: served`, as its probes share the crowd's account.

Seeds 405, 701 and 703 then ran once more at `adb3123`, side by side and beside the test suite, at a load of about 57 on 32 cores. Every costly request was answered.
**Each run still failed `ends: in time`, with one request of 3,100 to 3,800.** No other promise broke.

All six late requests had deadlines of 0.5 to 3 s, and got their 504 from 0.27 to 0.70 s after them, at the front that had the spell.
[Deadlines](deadlines.md) has the causes and their mending.
