# A test took an event for a token

**Found by** CI, which refused 0.4.1's first fixes for it. The test was wrong, and the product right.

**How it showed.** `test_a_killed_front_has_counted_what_its_client_saw_and_the_retry_pays_only_the_rest` read 20 events of a stream, stopped all workers, and waited in vain for 20 tokens in the front's file.

**Cause.** A stream's first event only opens its choice, so the client had seen 19 tokens. The engine nearly always holds further checked tokens, which leave after the workers have stopped, and they hid the mistake.
It holds none if the 19th ends a burst of checks that came late, and the workers are stopped before the next.

| Trial on a real cluster | Replies | With only 19 tokens |
| --- | --- | --- |
| Workers ran freely | 25 | 0. They had 25 to 86 |
| Workers ran for 3 or 10 ms after each 100 ms | 6 | 0. The hold hides a steady slowness, though five had just 20 |
| Workers ran for up to 60 ms, between random stalls of 0.1 to 0.4 s | 130 | 5 |

In each of the 130, the file had exactly as many tokens as the client got.

**Wrong guesses.** The reply had not ended and gone to the store. The failed wait began under 6 s after the cluster's start, and a front first takes an ended reply out of its file after 10 s.

**Fix.** The test reads the opening event and 20 more. Its assertions and limits are the same. No other test of a real cluster equates events with tokens.
