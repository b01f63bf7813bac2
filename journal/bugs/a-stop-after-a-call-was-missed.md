# A stop string after a call was missed

**Found by** an independent test of tools (model-run), after revision 6. `\nObservation:` right after a call did not end the reply. After an empty list of calls, a stop string cut the text in the wrong place.

**Cause.** The white space after a call was trimmed before the search. The cut assumed that no mark stands within the content.

**Fix.** The search sees that white space, and knows each character's place.

**Test.** `tests/model/test_words_and_calls.py`.
