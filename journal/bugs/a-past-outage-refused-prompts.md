# After an outage, an idle fleet refused prompts

**Found by** a model-run tester, in 0.4.0. 0.3.1 had it too.

**How it showed.** Ten seconds after an outage of 30 s, 27 of 30 prompts got 429. The fleet then read as many in 1.5 s.

**Cause.** The wait for a holder counted as time spent reading. Time and tokens faded alike, so their ratio never did.

**Fix.** `plan/reading_pace.py` counts no time without a slice, and of any other standstill only a second, or four usual passes. An idle queue forgets its pace within seconds.
Refusals go by the quicker of two means, over 3 s and over 30 s.

**A failed try.** The first version noticed a standstill only while tokens were left to feed. A prompt that was all in flight as the outage began still spoiled the pace.

**Tests.** `test_an_outage_does_not_count_as_a_slow_pace_of_reading`. In the tester's case, none of the 30 was now refused.

**Cost.** After a rest, a burst is judged by the capacity that dispatchers report. If the trunk is slower than that, its last chats are refused at their turns, and not at once.
