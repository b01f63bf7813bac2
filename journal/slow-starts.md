# The check on crowded cores: slow starts, and one 429

Three runs of `python -m checks local --seed 7 --seconds 200 --calm-s 40 --faults nodes`, on a machine whose load average was 30 to 80. No limit was changed.
The last two had one more log line, which says where a front refuses a request for want of a turn. The third was run to find that out.

| Code | Cores | Result |
| --- | --- | --- |
| After `8b10d2b` | 4 | **Failed** `ends: in time` (6 attempts at a front that listened 16.1 s after its restart, where 15 s are allowed) and `ends: true errors` (one 429) |
| `38e68f1` | 6 | Passed. No request was refused a turn |
| `c855b28` | 4 | **Failed** `ends: in time` (one attempt, at a front that took 15.1 s) |

**The slow start.** In the first run the same coordinator's origin first logged after 17 s and its steward after 19 s, so the front was not alone. That installation had no bytecode and was set to write none,
so each role compiled its modules at every start, 479 of them for a front. Importing seven processes' modules took 6.5 s of CPU, and 2.7 s with bytecode. The load and the other coordinators shared those cores.
No wait of the front's own was found, and nothing was changed.

**The 429** went to a request with a deadline of 0.5 s, after 243 ms. The store had been back for 10 s after all coordinators were killed, and the greedy account's 30 retries were due at that front 1.5 s before.
Two other requests got it, which faults excused, and each of the three came while that account was at its front.

The record does not say which path refused it. The third run had one such refusal, which the check excused, also beside that account: the line let nobody in because the store's queue was full, with 24 calls open and 3 answered in the last second.
That is [the line's design](../docs/api.md#deadlines), and the likely cause, though a slow look-up of the key among the account's handshakes would read the same.

It came again in CI, and [was then traced](bugs/a-silent-store-was-blamed-on-a-crowd.md).
