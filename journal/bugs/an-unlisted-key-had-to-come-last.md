# An unlisted key had to come after the required ones

**Found by** the design of revision 6 (model-run). The valid `{"unit": "g", "b": 1}` got 422 where only `b` is required.

**Cause.** The rule kept a model that was being pushed from making up keys for ever. Real models are no longer pushed.

**Fix.** Only the toy keeps the rule.

**Test.** `tests/model/test_words_and_calls.py`.
