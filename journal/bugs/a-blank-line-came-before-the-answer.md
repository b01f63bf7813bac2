# A blank line came before the answer

**Found by** an independent test of the fix for [forced openings](forced-openings-hid-the-models-words.md) (model-run). After a thought, with tools and a response format, the content began with a blank line that the model had not written. A stop string of that kind emptied it.

**Cause.** Revision 7 keeps a gap ready for words after a thought. If none came, the answer took it.

**Fix.** The answer's bracket clears the gap.

**Test.** `tests/model/test_words_and_calls.py`.
