# Earlier calls were garbled, rounded or refused

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** GLM saw a call of `clock` with the arguments `null` as a call of `clocknull`. MiniMax's kind of template refused a conversation for good once `max_tokens` had cut a call. Long decimals in an earlier call were rounded before the model saw them.

**Cause.** Arguments that were no whole object moved the call into the turn's content, as raw text, and left the turn without calls. Numbers were read as floats, both for templates with tags and in the Messages API.

**Fix.** `text/earlier_calls.py` always gives an object: none for `null`, the members so far for a cut call, and one argument with the text for anything else. A number that a float would round keeps its digits.

**Other ways, and wrong guesses.** A 400 for arguments that are no JSON would end any conversation that another model had begun with such a call.

**Tests.** `test_an_earlier_call_stays_a_call_of_its_tool_whatever_its_arguments` and `test_an_earlier_calls_long_decimals_are_shown_whole`. Two older tests had demanded a cut call's raw JSON in the prompt, and now demand it in the model's own tags.
