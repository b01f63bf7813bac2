# Forced openings hid what the model would have written

**Found by** the design of revision 6 (model-run). A required call replaced a refusal. Beside a response format, a call that would have followed some words was never made.

**Cause.** Shoal wrote the opening in place of the model's first token.

**Fix.** The model may write words first, and they are given as its thinking, so nothing is read ahead or taken back. A required call is not forced at all: the prompt asks for it, and a reply without one gets 422. Beside a response format, the answer's bracket is written only in place of the model's end. A bracket of its own begins the answer, so JSON after words is never asked for a second time.

**Test.** `tests/model/test_words_and_calls.py`, `test_slips.py` and the random `test_own_tokens.py`.

**Cost.** Granite 3.1 1B, with a required call, at temperatures 0 and 1. The wording was chosen on a third of the `office` prompts.

| way | 422, of 68 | right facts, of 86 |
| --- | --- | --- |
| A forced opening | 1 | 76 |
| None, and the model is not told | 16 | 66 |
| Told with an example of a whole call, in three places | 10 to 27 | 41 to 66 |
| Told how to begin, after the user's words | 10 to 18 | 53 to 61 |
| Told how to begin, in the system message (chosen) | 1 | 78 |

On `errands`, which took no part in that choice, 3 of 80 required calls got 422, against 2 before. Of 92 facts, 87 were right, against 88.

The Agents SDK, with a tool and an output type, called once in all 12 runs. It ended with its object in 6 of 6 at temperature 0, and in 5 of 6 at 1; the other got 422 for text after its JSON.
Words before the answer cost tokens. Of 40 questions that needed no tool, 19 got 422, against 29 before. Most were malformed calls.
