# A misspelled call passed as the answer

**Found by** an independent test of the fix for [forced openings](forced-openings-hid-the-models-words.md) (model-run). With tools and `json_object`, `<tool_call>` and then a fenced call gave 200, with the call's JSON as content.

**Cause.** Revision 7 took the tag for words, and looked for calls only within the words.

**Fix.** After words, the answer's start is searched too, alone and with them. A call there gets 422, and so does a call's closing mark within the words.

**Test.** `tests/model/test_words_and_calls.py`.
