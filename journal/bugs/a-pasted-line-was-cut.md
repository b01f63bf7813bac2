# `shoal chat` cut a line that was pasted during a reply

Found by an independent test of the clients (model-run).

**How it showed.** Of 6,010 bytes, 4,095 were sent, and the model answered those.

**Cause.** The earlier fix let readline edit lines. But between two prompts the terminal edits them itself, and drops the rest.

**Fix.** The terminal's own editing is off for the whole chat, and comes back at the exit. The first form missed that a
shell turns it on again after Ctrl-Z, which a test of the fix found (model-run).

**Test.** `test_a_long_line_that_is_pasted_during_a_reply_arrives_whole` in `tests/cli/test_chat_input.py`.

**It came back after Ctrl-Z,** as a run of all cases found (model-run). The process had gained threads. One of them took the signal to go on, so readline never woke to run its handler. The chat now handles Ctrl-Z itself, and turns editing off as it resumes. The last test of that file shows it.
