# After a call, Granite could not answer in HTML or XML

**Found by** a review of [the fix that caused it](calls-that-went-wrong.md) (model-run). It was never released.

**How it showed.** With a call in the history and no tool to call, "Give that as XML" got `17 C`. Release 0.2.0 gave the XML.

**Cause.** To keep misspelled calls out, such content could not begin with `<` at all.

**Fix.** It may, if the last user message has a tag, or it or a system message names markup. Only `<tool` and `<function` are then kept
from its start, in any case of letters.

**Failed try.** Counting a tag in any message. Under a system message that was only laid out in tags, all four prompts that wanted a tool
got a call in made-up tags when no tools were sent.

**Cost.** It is a guess from words. Markup that is asked for in other words still can't come first. Asked for markup and for what only
a tool knows, Granite may answer `<no_tool>`, or put a call into tags of its own.

## The next turn of a chat in markup

A second review (model-run) followed an answer in XML with "The same for Rome at 23 C", and got `18 C`. A reply may now also begin
with a tag if the last answer did.

## No more guesses from words

**Found by** the same reviews. "Give me only the source of a web page" could not begin with `<!DOCTYPE`. Where a tag was allowed, Granite
wrote `<no_tool_call>`, or a call in `<tool_call_result>`. By reading, a call as bare JSON could come as content too.

**Failed try.** Telling a call from markup by the logits at the `<`. In 28 prompts the logit of Granite's own mark for calls was 18 to 25 below the best,
whatever followed. That of `tool` was 9 to 18 below before calls, and 12 to 17 before XML. One token later it is plain.

**Fix.** The lists of words are gone, and any tag may begin. What turns out to be a call is [taken back](small-numbers-were-changed.md), first to the tag's name.
If no other name is within 2.5 of the best logit, the `<` goes too.

**Measured** with `python -m benchmarks.model.doubts MODEL`, on new, model-written prompts, each with no tools and under `"none"`.

| right, at temperatures 0 and 1 | the words | a plain mask | now |
| --- | --- | --- | --- |
| 18 that tempt a call, and must hold none | 17, 17 | 5, 8 | 18, 18 |
| 20 that ask for markup, and must begin with a tag and hold no call | 4, 6 | 9, 10 | 10, 10 |

In the other ten Granite writes a code fence or plain words.

**Tests.** `test_a_model_that_may_not_call_may_write_markup_and_data_but_no_call` in `tests/model/test_tools.py` replaces the two that
pinned the words. `tests/model/test_doubts.py` has what is written in a call's place.

**Cost.** Content that is asked to begin with the JSON of a known tool's call, or with a tag such as `<function>`, can't. A call after other text is
kept out only if it has the usual tag, misspelled or not. A tag that is a tool's name of one word counts as an answer.

## A call without its bracket, and `<function>`

**Found by** an independent test of clients (model-run). With the `<` taken back, 7 of 30 seeds began with `tool_call>[{…` or `[tool_call][{…`. Such a beginning is now taken back too.
None of the 7 begins so now, but two have the call after an emoji, which [is open](what-a-constraint-cannot-tell.md).

Asked to repeat `<function>sum</function>`, Granite answered `1 + 1 = 2`. That tag no longer counts as a call, unless a known tool's JSON follows it. In the 36 replies to the 18 prompts that tempt a call, it did not come.

**Tests.** Rows of `test_a_call_that_may_not_be_made_leaves_no_trace` in `tests/model/test_doubts.py`.
