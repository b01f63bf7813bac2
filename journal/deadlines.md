# Deadlines at a busy front

**The problem.** About one [bystander](bystanders.md) in 3,000 got its 504 up to 0.7 s late, mostly with a constrained reply.

## The causes

The fronts of the black-box check were traced, on six shared cores: each long turn of the loop, with its CPU time, its wait for a core, its collections
and its stacks; and each request's accept, handshake, first bytes and handler. Waiting for a core was three quarters of the long turns or more, so a crowded machine
stretches each fault below four times or more. The first guess, that grammars' threads hold the interpreter, was wrong: all other threads had under a tenth of those turns' CPU.

| cause | measured | change |
| --- | --- | --- |
| The clock began in the handler, several turns after the connection came | 0.1 s later at the 90th percentile and 0.6 s at the 99th. A deadline of 0.5 s had 0.05 s to spare | It begins when the kernel got the request, or its new connection. It ends at least 0.25 s early, or by half |
| A stream's error waited for its tasks to stop | Up to 3 s after the timer, with turns of 1 s | The timer writes it |
| Handshakes were paced when accepted, and computed whenever their first bytes came | 60 of 60 in one turn in the test; 166 ms of CPU in the check | Paced once readable, and eight of an address to a turn |
| A cached prompt's scored tokens all came at once | Turns of up to 240 ms of CPU | 5 ms of them a turn |
| Each attempt at a large answer sealed and saved it, and the driver spelled out each refused copy | 160 and 560 ms | Saved once, and never spelled out |

| also considered | why not |
| --- | --- |
| Pace an address by uvloop's clock, which stands still during a turn | It bounds every kind of step, but 500 phones behind one address then failed to join through the relay on crowded cores |
| Count from the connection's opening | A pooled connection may idle before its first request. Only the wait for the handshake counts |
| A margin that follows the loop's lag | Not tried. A spell begins after the timer is set |

## The runs

One run each, traced, on six cores that other work also used.

| options of `python -m checks local` | verdict | errors at a deadline; late, less the recorder's own stalls |
| --- | --- | --- |
| Before: `--seed 703 --seconds 300 --calm-s 40 --lease-s 11 --fleet small` | Failed five checks | 414; 15 |
| The same, with all but the handshakes changed | Failed four, with 69 connections timed out or refused | 462; 1 |
| The same, with all changes | Passed | 210; 0 |
| `--seed 405 --seconds 420` | Passed | 160; 0 |
| `--seed 701 --seconds 380 --calm-s 40` | Failed `ends: in time` and `bystanders: in time` | 240; 0 |

The first two runs also had tests beside them, and were the most crowded. Seed 701's 39 failures are all connections that the recorder gave up on after 3 s,
within the same 7 s and at all three fronts. It had itself stood still for 1.7 to 3.6 s of each, which its limit on connecting does not allow for.

**Since then** a choice's chat is made only when it runs, and a handshake waits for its whole hello. [The independent check](independent-check.md#fixes-in-the-front) has the figures, and there seed 701 passed on cores of its own.
A deadline of over 100 s now [ends earlier](full-scale.md), by up to 5 s.

**Left:** the longest turns in these runs were collections, of 120 to 220 ms of CPU. Under a smaller load the longest has fallen from 36 to 58 ms to 12 to 23, but the check's fronts were not traced again.
Keyless uploads are decrypted uncharged, and a client that is asked for a second hello can still line up handshakes.
