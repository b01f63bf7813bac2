# After going back to 0.3.0, stored answers gave 500

**Found by** an independent test of tools (model-run), after revision 6. It was so for 94 of 259.

**Cause.** An answer that 0.3.0 would misread had a value that 0.3.0 can't decode.

**Fix.** Such an answer is stored in a field that earlier releases pass over. They find none, and give the documented 410. A job keeps its final object. A reply is split by all three sets of rules as it comes, so no guess decides which answers these are.

**Test.** `tests/front/ids/test_stored_splits.py`.

**Cost.** Such an answer takes two records.

**A failed try.** At first the earlier rules were given two settings that those releases don't know. An independent test (model-run) then got a second answer from 0.3.0 for words before a required call. `tests/model/test_words_and_calls.py` covers that.
