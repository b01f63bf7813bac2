# A thought differed, whole and streamed

**Found by** an independent check of clients' records under load (model-run), in 1 of 1,858 replies. With tools and a response format, the model thought, said some words, and wrote its JSON. The stream had a blank line between the thought and the words. The whole reply of the same id had none, so "12" and "34" became "1234".

**Cause.** The fix for [a blank line before the answer](a-blank-line-came-before-the-answer.md) cleared the gap on finding the bracket. A whole reply has the words and the bracket in one piece, so the gap was gone before the words got it.

**Fix.** The gap is cleared after the last words before the answer or call. Words after a required call had also taken it, and began the content with a blank line.

**Test.** `test_a_reply_is_split_alike_however_it_is_cut_into_pieces` in `tests/model/test_words_and_calls.py` cuts seeded random replies at random places.
