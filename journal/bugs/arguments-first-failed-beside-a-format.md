# Beside a response format, a call with its arguments first got 422

**Found by** measuring Granite with a tool and a schema (model-run). In one sample, 39 of 40 replies got the error, and 15 do now.

**Cause.** Until the call had a name, the last check took the empty content for the whole answer.

**Fix.** Once calls have begun, the content is not the answer.

**Test.** `tests/model/test_words_and_calls.py`.
