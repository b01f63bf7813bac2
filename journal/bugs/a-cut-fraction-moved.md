# A reply that was cut within a fraction changed when it moved

**Found by** an independent test of the core (model-run). It came with [the look at a denominator](numbers-begun-with-the-wrong-digit.md), and was never released.

**How it showed.** With `max_tokens` 12, Granite's reply is `{"blood_pressure": 120/80`, for `length`. If its engine was killed after the first digit, it was `{"blood_pressure": 120}`,
for `stop`, with another digest. That answer was stored and replayed.

**Cause.** The model was let past a `/` only if the number could still be begun anew, so only if it was not yet shown and was a first try. A fraction is always taken back, so a shown number
was taken for a second try. But `max_tokens` keeps the tokens that are held, and they are released one by one. An engine that took over among them pushed the model where the first had not.

**Fix.** An engine that takes over can't tell a first try from a second, so both are now treated alike: the model always goes on past the `/`. If the number can't be begun anew, the `/` is taken back,
and the model is pushed there as before. No other look ahead depended on earlier positions.

**Tests.** `tests/engine/test_moved_doubts.py` draws logits and `max_tokens` for nine kinds of doubt, and moves each reply after every token. 15 of its 38 cases failed before.
A longer run of the sampler alone, also with digits in threes, had no difference in 6,670 moves.

**Cost.** A fraction that is written again costs the passes of its denominator again, and they count towards the 64 that may be taken back at one place. If `max_tokens` falls among them, the reply ends there.
That changed 20 of those 354 drawn replies, all of which are cut within such a fraction. These requests have revision 3 already, so no engine of `fd5caab` takes them over.
