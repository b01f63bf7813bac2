# Slow chats after a rollout

The `compact` run of `tests/checks/test_local.py` failed once, at `55185d46`, on a machine that ran only the suite. It had passed at `61a0267f` and `8e847775`. The cause is not traced, nothing was mended, and the test is unchanged. A later pass explains nothing.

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
