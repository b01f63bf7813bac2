# A stop string with a backtick got 422

**Found by** an independent test of clients (model-run). Under a response format, the model wrote a valid answer and then the stop string, a fence with `json`. The reply ended with 422, where 0.3.0 gave the answer. It was never released.

**Cause.** A stop string with a backtick was looked for only among white space and backticks.

**Fix.** After a whole value, the reply also ends where the refused token agrees with such a stop string. Letting the grammar take the whole string would leave its words in the content, since backticks are taken out before stop strings are matched.

**Test.** `test_a_stop_string_with_a_backtick_and_words_may_follow_the_value`.

**Cost.** Words after the value whose first token is that of such a stop string end the reply, and get no 422. The value is whole and unchanged.
