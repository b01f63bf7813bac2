# A call's arguments closed its thought

**Found by** a try of calls in open thoughts (model-run). If such a call's arguments had `</think>`, the call was lost, and its rest was served as content.

**Cause.** A thought ends at its first closing mark.

**Fix.** If the content goes on to finish those arguments, the reply ends with 422. It can't be served as a call, since a stream has sent it as content by then.

**Test.** `tests/model/test_words_and_calls.py`. Two calls in an open thought were tried too: they are served, or get 422 if words stand between.
