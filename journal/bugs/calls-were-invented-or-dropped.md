# Calls were invented or dropped

**Found by** independent tests of schemas, reports and earlier leads (model-run), in 0.3.0.

| how it showed | cause | now |
| --- | --- | --- |
| With tools and a response format, "You have paid Bob" became another payment at every turn | Refused prose was pushed to the likeliest allowed token, a call's `<` | The answer's bracket is written |
| `<tool_call>[]`, or a sentence that named the tag, became `delete_file` | The grammar knew only calls after an opener | No call, and the words are content. An unknown tool gets 422 |
| A second call was dropped | Whatever followed a call was pushed to its end | Words may stand between calls. A call in a wrong form gets 422 |
| A call that ended an open thought was lost if it was required, or if the thought had named the tag | Only free text had the grammar for that, and only for the first opener | It is served |
| A special token in `stop` did not stop a reply with tools | The grammar refused it | It counts as an end |
| A call whose name came late passed `tool_choice: "none"`, and a quoted one was replaced | A window of 48 tokens, and taking back | Both get 422 |

**Fix.** [Only the model's tokens](../only-the-models-tokens.md), which also has the costs.

Release 0.3.0 serves stored answers through its own splitter, which drops all words after an opener. That would be a second answer in a rolling upgrade. So such an answer is stored with a value that 0.3.0 can't decode.
Of 3,000 random replies, 1,666 were served. All split alike whole and streamed, and 0.3.0's splitter agreed on each that is stored the old way. No real front of 0.3.0 was given the new value.

**Tests.** `tests/model/test_words_and_calls.py` and `test_stray_calls.py`. The testers' scripts pass unchanged. The control for the late name, and an older script for `"none"`, expect the replacement with 200, and now stop at the 422.
A copy of the older one that also takes that error passes.

**Later.** Revision 7 [removed the forced openings](forced-openings-hid-the-models-words.md), and [stores such answers in another way](going-back-gave-500-for-stored-calls.md).
