# A call with a tag missing swallowed an argument, came as text, or vanished

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** Without a value's closing tag, the next argument became a part of that value, and a strict tool lost `append: true`. Without its group's opening tag, a call came as content, with `end_turn`. In a thought that was never closed, it left an empty reply. All had status 200.

**Cause.** A string was any text up to its closing tag. A format's marks were looked for only in words after a call, and never in a thought.

**Fix.** Each of these ends with 422. A string may not hold the opening tags of an argument. Content, and a thought that is never closed, may not hold the head of a call in the model's format. Where a head looks like ordinary XML, it must name a known tool or come with further tags of that format.

**Cost.** A string that quotes an argument's opening tags, without the closing one, gets 422. So does a Granite reply that ends with a bare list of calls of the request's tools. Neither can be told from the slip.

**Other ways, and wrong guesses.** The property found two slips that the fix had missed: Qwen3-Coder's call without its `<function=…>`, and Granite's bare list in a thought.

**Tests.** `test_every_tag.py` drops and doubles each tag of valid replies in all nine formats, as content and in an open thought, and demands the right calls or an error.
