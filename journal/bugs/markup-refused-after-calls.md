# After a call, Granite could not answer in HTML or XML

**Found by** a review of [the fix that caused it](calls-that-went-wrong.md) (model-run). It was never released.

**How it showed.** With a call in the history and no tool to call, "Give that as XML" got `17 C`. Release 0.2.0 gave the XML.

**Cause.** To keep misspelled calls out, such content could not begin with `<` at all.

**Fix.** It may, if the last user message has a tag, or it or a system message names markup. Only `<tool` and `<function` are then kept
from its start, in any case of letters.

**Failed try.** Counting a tag in any message. Under a system message that was only laid out in tags, all four prompts that wanted a tool
got a call in made-up tags when no tools were sent.

**Test.** `test_a_model_that_may_not_call_may_still_write_the_markup_that_it_is_asked_for` in `tests/model/test_tools.py`.

**Cost.** It is a guess from words. Markup that is asked for in other words still can't come first. Asked for markup and for what only
a tool knows, Granite may answer `<no_tool>`, or put a call into tags of its own.

## The next turn of a chat in markup

A second review (model-run) followed an answer in XML with "The same for Rome at 23 C", and got `18 C`. A reply may now also begin
with a tag if the last answer did: `test_a_model_that_may_not_call_may_go_on_in_the_markup_of_its_last_answer`.
What is still refused has `tests/open/test_markup_without_calls.py`.
