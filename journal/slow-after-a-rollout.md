# Slow chats after a rollout

The `compact` run of `tests/checks/test_local.py` failed once, at `55185d46`, on a machine that ran only the suite. It had passed at `61a0267f` and `8e847775`. The cause is not traced, and the test is unchanged. A later pass explains nothing.

Every reply was right. But 5 errors had no fault to explain them, and 7 of 20 short requests did not complete within 8 s.

| Second | Event |
| --- | --- |
| 0 | The first coordinator is killed for 2 s |
| 7 | A second version is published |
| 8 | That version serves |
| 9 | The first coordinator is cut off for 2 s |
| 13 | The third is paused for 2 s, the last fault, and counts as limping until second 26 |
| 26 | Two engines say that they are overloaded |
| 30 to 54 | The flagged requests that were read are open |
| 60 | The first version retires |

Their traces show the time in an engine's line and in prefill, on both versions and at two engines. A prompt of 239 tokens had not been read after 8.9 s. The greedy account was active, and dispatchers barred lying devices throughout.

Untested guesses: the rollout in the midst of faults left few honest holders, or the late changes to rollouts in a cut and to the order of dials (`6f347503`, `78f996a8`, `0436c216`) slowed the fleet's return.

## Was it probation?

Up to 0.3.1, [a failover could set honest devices aside](standing.md), and this run has liars and failovers on one network. Its logs are gone, so we played its seed again on four cores, while each dispatcher noted its holders every second.
All runs but the first lasted 74 s in place of 65, so that the pause was dealt too. In the last two, we raised the right work that probation asks for to 1,024 pieces by hand, at about the kill.

| Code | Most pieces asked, up to second 54 | Seconds in the next minute with most of a busy cell set aside | Errors without a fault | Short requests over 8 s |
| --- | --- | --- | --- | --- |
| 0.3.1, without the pause | 256 | 0 | 0 | 0 of 18 |
| 0.3.1, while other tests took its cores | 256 | 0 | 1 | 0 of 28 |
| 0.3.1 | 1,024 | 0 | 0 | 0 of 32 |
| With the ledger's credit | 256 | 0 | 0 | 0 of 31 |
| 0.3.1, raised by hand | 4,096 | 25 | 3 | 0 of 27 |
| With the ledger's credit, raised by hand | 4,096 | 6 | 0 | 0 of 31 |

**So it is not confirmed.** Left alone, standbys did have nearly all their holders set aside. But when cells moved, probation asked for at most 256 pieces, and never held most of a busy cell.
Raised by hand, it gave errors like those of the failure, an overloaded fleet and late first tokens, and with the fix it gave none. But it delayed no short request, and crowded cores gave such an error with two devices set aside at most.

The next failure will tell: a dispatcher now logs `cell N has X of its Y holders on probation`.
