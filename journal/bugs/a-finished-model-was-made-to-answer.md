# A model that had ended was made to answer

Found by a reading of the sampler (model-run). A test had demanded the behaviour.

**How it showed.** With tools and a response format, the model wrote words and then its end. The client got JSON with status 200, and the words only as thinking.
Granite answered "Hello!" with "Hello! How can I assist you today?", and the content was `{"done": true, "summary": "Finished job"}`. Asked how to pick a lock, it made no call, and the content was a summary of that task.

**Cause.** Shoal wrote the answer's bracket in place of the end. That was the last of the [forced openings](forced-openings-hid-the-models-words.md).

**Every place that passes over a model's end.**

| Place | Now |
| --- | --- |
| The bracket after words | 422 |
| Above temperature 0, a drawn end gave way to the likeliest token. After words, that could begin the answer or a required call | 422 |
| The same, within a call, the JSON or a thought | Stays. The model has begun that text itself, and its likeliest token goes on with it. Ending there would rebind every request with a tool or a schema |
| `ignore_eos`, and the close of a thinking budget | Stay, since the request asks for them |
| The toy | Stays. It has no end of its own |

**Fix.** An end before the call or the answer has begun stands, and the reply ends with 422. Revision 9 takes only the requests that this can touch: tools beside a response format, and a required call above temperature 0.
Other requests with tools or a schema are still bound under 8.

**Cost.** Granite 3.1 1B answered the 20 errands of `benchmarks.model.errand_prompts` with one tool, at temperatures 0 and 1, on the code before the fix. The format had a flag and a summary. Each replaced end was counted, since it is a 422 now.

| The turn | Replies | 422 before | 422 now |
| --- | --- | --- | --- |
| The errand | 40 | 4 | 4 |
| After the tool's result | 40 | 1 | 1 |
| Five remarks that need no tool, such as a greeting | 40 | 11 | 20 |
| A required call, with no format, at temperature 1 | 20 | 0 | 0 |

So an agent's two usual turns lost nothing. Small talk pays: in all nine of those replies, the JSON had said something that the model's words did not.

**A wrong guess.** An earlier probe of 42 replies had shown no replaced end, so the bug seemed to need a scripted model.

**Tests.** `test_a_model_that_ends_after_words_is_given_no_answer` and `test_an_end_that_is_drawn_after_words_stands_though_more_was_likelier`. The random `test_own_tokens.py` now allows no exception.
