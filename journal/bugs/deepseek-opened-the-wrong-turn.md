# DeepSeek V3.2's template opened the wrong turn, or none

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** With a system message after the user's, the thought came back as text, and a call that the model had only drafted came as a real one. After a last message of the assistant's, the model began a new document, with status 200.

**Cause.** The template, like DeepSeek's own code, opens the assistant's turn as a part of the user's message. So a later system message stood inside the thought, and the prompt no longer ended with `<think>`. V3.1's published template opens no turn after a reply either.

**Fix.** `text/turns.py` renders a few short conversations to see what a template does. A system message that would land in the assistant's turn is joined to the message before it. A conversation after which no turn opens gets 400.

**Cost.** Agents that end a chat with the assistant's message get 400 from V3.1 and V3.2.

**Other ways, and wrong guesses.** Mending the template would have left every imported version wrong, and given the same checkpoint another hash. It would also have missed V3.1. So the file is unchanged.

**Tests.** `test_turns.py` tries all 340 orders of up to four roles, with thinking on and off.
