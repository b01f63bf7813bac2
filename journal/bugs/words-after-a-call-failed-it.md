# Words after a valid call failed its reply

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** A call got 422 if the words after it began with `<b>`, or quoted "arguments". A last `<` was lost.

**Cause.** Where each call closes itself, one terminal held a call's end and the next one's opening, and the lexer never goes back. The check for the rest of a call knew only bare signs. The splitter held back whatever might begin a mark.

**Fix.** Further calls are reached through the rule for words. A sign must be a part of a call: `"arguments":`, or a known tool's name after `"name":`. A whole reply keeps its end.

**Tests.** `test_a_valid_call_with_words_after_it_is_never_refused`, in all nine formats, with and without parallel calls.
