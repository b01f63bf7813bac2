# A call that a thought abandoned got the answer refused

**Found by** an independent test of tools and schemas (model-run), as a lead. A thought had `<tool_call>{"name": "pay", "arguments": ... no`, and the valid JSON answer after it got 422.

**Cause.** A reply is refused if `</think>` stands within a call's arguments, since their rest would pass for content. The answer's own braces were taken for those arguments.

**Fix.** Words in place of the arguments' brace show that the draft is no call.

**Test.** `test_a_draft_that_trails_off_before_its_arguments_leaves_the_answer_alone` in `tests/model/test_words_and_calls.py`.
