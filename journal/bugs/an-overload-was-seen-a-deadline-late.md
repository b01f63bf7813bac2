# An overload was seen a whole deadline late

**Found by** [the simulated sweep](../admission-by-outcome.md#what-that-misses), and again by the first with real processes.

**How it showed.** At twice their best rate, five real clusters finished 0.29 to 0.58 of it. Of the requests that they let in, 40 to 56% missed their deadlines.

**Cause.** A trace in virtual time showed three faults.

1. The guesses at a reply's time and a prompt's flight counted only once a third of the chats had missed. Those had all been let in a deadline before, and so had everyone since. The guesses had been near the truth for 10 s by then.
2. A prompt's flight came from the pace at which tokens were *sent*. Letting more in raised that pace, so the guess stayed flat just while the queue grew. Chats were let in in lumps.
3. Each miss raised the margin, also that of a chat which had been let in under an older one. So it overshot after every wave.

**Fix.**

1. The guesses also count once the fleet's load is over 0.8, more than eight chats run, and three of the last eight new chats would be refused by them. Each speaks only for deadlines up to twice its own, so [a hasty client](short-deadlines-got-others-refused.md) gets nobody else refused.
2. The flight comes from the tokens that *settle*. Few have settled early in a burst, so it is at most twice the age of the oldest prompt in flight.
3. Each chat keeps what was guessed for it. The margin rises only if it took longer than that guess with today's margin, and so follows about the 83rd percentile.

**Each step,** in `benchmarks/engine/overload.py` on `smoke.toml`, one run each. That fleet finishes about 2.2 requests a second, and a load of 2 is hardly more than that.

| | Load | Finished a second | Missed deadlines in the trace |
| --- | --- | --- | --- |
| Before | 2 | 1.55 | 25 |
| The first change, with near misses raising the margin | 2 | 1.77 | 13 |
| The first and third | 2 | 1.80 | 15, all in a second wave |
| All three | 4 | 2.27 | 1 |
| All three | 20 | 1.57 | 32, in the first two waves |

**With real processes,** the same five clusters then finished 0.66 to 1.02 of their best rates, and 0 to 2% missed their deadlines.

**Turned down.** One estimate for the whole chat, from all running work over the engine's rate. It is exact for like requests, but a prompt beside a thousand replies would seem to take a gap for each of its tokens.
We also dropped learning the margin outside an overload. Requests with deadlines of a second would have taught it to everyone.

**Tests.** `test_twice_the_replies_that_it_can_finish_are_refused_before_any_misses_its_deadline` and `test_short_deadlines_that_a_full_fleet_would_miss_get_no_longer_one_refused`.

**Cost.** A full fleet can now refuse a request whose reply would have been shorter than guessed, before any chat has missed. `real-chat-small.toml`, cut to 12 + 20 s, refused nothing. It ran in turns on 32 cores, on seeds 88201 to 88203:

| | Before | After |
| --- | --- | --- |
| Work a second | 10,006, 11,796, 10,805 | 11,692, 11,607, 11,219 |
| p99 gap, ms | 83, 77, 78 | 79, 74, 82 |
| A short prompt's first token at p99, s | 1.65, 1.80, 1.77 | 1.71, 1.72, 2.15 |

**What is left.** At eight times the capacity, the deadline's worth of chats comes before the load has shown, which takes half a second or so. In `tests/open/test_overload.py`, 16 of the 35 that are let in still miss.
To try: hold a doubtful chat for that long, and judge it again. That would make its 429 slower, and cost plain bursts the same half second.

## A margin that stuck

[The sweep on new seeds](../the-sweep-at-the-limits.md) found a bug in this fix. Ten seconds after a slow spell, up to 57% of requests were refused at half of the best rate.
The margin learnt only from chats that its greatest value would refuse. Once it had that value, none of those was let in, so it never fell, and its refusals kept the overload going.
Now any chat that ends in time lowers it, and it fades within seconds while the fleet is not full. `test_a_margin_from_a_slow_spell_does_not_last_by_its_own_refusals` shows both.

**One run with real processes did not confirm that.** Five fleets still failed 7 to 54% of their requests ten seconds after a slow spell, and finished 0.45 to 0.70 of their best rates at twice the load.
Its cores waited 660 s for their host in 185 s, and the median request mostly took longer than when calm, up to 1.9 times. So it does not show whether the host or admission was the cause.

**Three runs on a quiet host** then had fleets 1001, 1004, 1006 and 1009, with eight cores each. Ten seconds after a slow spell or an outage, three of them failed no request. 1006 failed none in one run, and 2 to 17% in the other two.
At twice their best rates they finished 0.60 to 1.23 of those, and 0.8 or more in 6 of 12. At most 3% were late, and none failed afterwards. The code before this fix did not run beside them, by a mistake in the set-up.
