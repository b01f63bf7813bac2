# One stranger could end, fill or stall a carrier

**Found by** reading (model-run), within half an hour of [carriers](../carriers.md)' first commit. No release had them. Random faults found none of them: a black-box run that killed, paused and orphaned carriers had passed.

In its own process, a dispatcher ends a connection in the middle of a read, and an exception ends only that connection. A carrier lost both: the verdict comes back a round trip later, and its devices share one pipe.

| What a stranger sent | Without carriers | With one | Fix |
| --- | --- | --- | --- |
| A byte that is not ASCII, in `X-Forwarded-For` | Nothing | The message about the socket could not be encoded. That closed the pipe, and with it every device's connection | Such bytes are replaced, and an exception about one socket ends only that |
| A probe's proofs, and then a flood | Cut off in about 0.1 s or less | All its frames queued behind the proofs, and one left in each turn. 1.4 GB before the test stopped it, and other devices' proofs waited behind | Only owed proofs wait, one for each call |
| 12 MB of empty fragments | 20 to 30 ms of CPU | Each became a message, and earned an order to close. 5 to 8 s of the dispatcher's CPU, in stalls of up to 3.7 s. Ten such sockets got two carriers killed as hung | The carrier itself closes a socket after 2,048 unasked frames between two pings. With 1,024, that cost the dispatcher 8 to 9 ms |

The figures are from a busy machine, on loopback.

**Not chosen** for the last: one message that counts a turn's fragments. It would spare the dispatcher, but the carrier would still read megabytes before it heard the verdict, and a flood of whole messages can't be counted away. The dispatcher's allowances stay as they were, and are lower over any longer time. An honest worker is far below the new bound, since it awaits an answer to each part of a claim.

A fourth needed no stranger. A device that had begun to move to a carrier was hung up on only while carriers were still wanted. If a herd left just then, it kept its leases and got no work again.

**Tests.** `tests/dispatch/test_carriers_strangers.py`.
