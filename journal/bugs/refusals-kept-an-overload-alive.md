# Refusals kept an overload alive on an idle fleet

**Found by** a model-run tester, in 3 of 3 runs. 0.4.0 does not have it. **It is open.**

Bursts of 48 requests came every 6 s, and took 2.7 s of their deadline of 9 s. After a crowd of 10 s, 16 of 20 bursts lost 6 to 24 requests to 429, until the run ended. A pause of 40 s ends it. Without the crowd, none of 24 bursts lost any.

**Cause.** `Deadlines.review` stays in an overload while 5% are refused. `Headroom.gap_with_s` takes the gap to grow with the chats, which is false where round trips are the limit. So it causes those very refusals.

| Tried, each in one run | Outcome |
| --- | --- |
| Count refusals only while the fleet is full | Not enough: it lasted 30 s |
| In `Admission._outlook`, use `gap_with_s` only while `load > full_load`, and else `gap_s` | 13 of 13 bursts were whole. In its crowds, 28 of 9,000 requests got 504, against none of 5,000 |

The second is the fix to try, with the sweep as its guard.
