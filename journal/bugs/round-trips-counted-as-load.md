# A nearly idle fleet refused prompts, since their round trips counted as load

**Found by** a model-run tester of the new admission (`idle_flight_counts_as_load`). No release had it.

**How it showed.** At a load of 0.2, with devices 160 ms away, prompts took 3.7 s. With a deadline of 6.5 s, 7 of 20 got 429.

**Cause.** The time that other prompts spend in flight was added to a new one's wait. Most of it is round trips, for which no other prompt waits, and which its own time already had.

**Fix.** Only the flight beyond one and a half idle passes counts. That is a guess, so like a reply's length it counts only while the load makes chats miss their deadlines.

**A failed try** left the tokens in flight, over the reported capacity, in the wait. Its test passed, and the real case still refused 6 of 20.
A print showed why: that fleet reported about 130 tokens a second while it carried 200, so this term was the larger one. It has the round trips too.

**Test.** `test_round_trips_of_other_prompts_are_not_taken_for_load`. The stand-in fleets before it had no latency, so none could show this.

**Cost.** Short prompts that queue at devices are refused only from one deadline into an overload. [The decision](../admission-by-outcome.md#false-refusals) has the figures.
