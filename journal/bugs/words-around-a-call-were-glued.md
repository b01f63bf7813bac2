# The words around a call were glued together

**Found by** an independent test of tools (model-run), after revision 6. `I pay 1`, a call and `2 remain` became `I pay 12 remain`.

**Cause.** The white space before a call is dropped.

**Fix.** A space goes before later words that have none of their own. Also, an empty list of calls in a thought stays in it: a stream had dropped it, and a whole answer had not.

**Test.** `tests/model/test_words_and_calls.py`.
