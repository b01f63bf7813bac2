# An agent's system notes spoiled its cache

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** With a system turn after each result, 118 of 8,700 tokens were cached, against 7,448 without.

**Cause.** The templates of V3.1 and R1 gather all system messages at the top.

**Fix.** Such a note is joined to the message before it, if the template would move, drop or refuse it. That applies after a result in every API, and to any later system turn in the Messages API. Other chats keep the prompt of `transformers`.

**Cost.** The model sees the note as a part of a result or of the user's words.

**Tests.** `test_an_agents_notes_leave_the_earlier_prompt_as_it_was`.
