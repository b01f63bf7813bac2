# A process blamed its own pauses on others

CI failed twice for one test each. An independent study of tests that fail by chance (model-run) stopped the tests' processes for 0.2 to 1.5 s at random. Eight tests failed, and three of the causes were the product's.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A request's connection was closed without an answer | The public port timed each read with the thread's CPU clock, which includes any garbage collection. One of 0.35 s put the address over its limit | `ingress/own_cpu.py` leaves collections out, for reads, handlers and TLS | `test_a_dear_read_ends_its_connection_unless_a_collection_made_it_dear` |
| After one stall of 1.5 s, a simulated download of 12 MB took 546 s in place of 3 | The first review took its rate for the link's best, stall included. A paced download never measures a better one | A wait for bytes that are due counts for at most 0.1 s, in the worker and in the tab | `test_stalls_do_not_lower_the_rate_that_a_delayed_download_keeps` |
| A new leader ordered downloads of slices whose holders it had not yet read | It waited for 0.5 s of silence by the clock, and for 3 s on a dispatcher that it had not reached | Both waits count time spent listening, at most 0.1 s a round | `test_the_markets_own_pause_is_not_the_dispatchers_silence` |

Each test failed before its fix. The rule that drops a dear connection had no test at all, so the first has both cases.

For downloads we first thought of not pacing until the second review. Two stalls in a row defeat that, so the test has that case.

## Tests that raced a deadline

Twenty tests of the front set a deadline of a few seconds, and about 140 others sleep or shorten a timer. The proposal was to rewrite the twenty to fire their deadlines by hand. That would have stopped testing the timers themselves, and left the rest as they were.

The front's rig now runs on `tests/steady_clock.py`. A thread reads the clock every 10 ms. If it is late by more than the process has computed, collections aside, that time is taken off the clock. No test's limits or assertions changed.
A slow disk still counts, so `SlowBinds`, which claimed that no disk takes part, now also answers the look-up of an id.

The clock was wrong twice. With one freeze of 1.5 s in each of the front's 760 cases, one failed, since jobs' deadlines go by the date. With a pause every 3 s in all 8,013 plain cases, one failed because a pause used up a `time.sleep`.
Both now follow the steady clock.

That run's other failure was `test_a_silent_origin_is_waited_for_once_and_not_for_each_slice`. By reading, the scripted dispatcher shares the test's process, so a pause of about 2 s makes the tab dial again, rightly, while the test listens to the old connection.
Any test of the join page could meet that, and it is not mended. The usual source of such pauses is gone: a test process now freezes its heap once the tests are collected.

A second reader (model-run) found the steady clock slightly laxer: it also hides the product's own collections, and `time.time_ns` stays real. It noted two costs of the fixes, by reading.
A leader whose rounds take a second waits 30 s for a dead dispatcher. And on a link so slow that one read takes over 0.1 s, a download yields less to calls.
