# Innocent chats got the final 422

**Found by** independent tests of the cluster under faults (model-run).

**How it showed.** A long prompt ended with `engines_lost` after two short pauses or a rolling restart, and a reply with `logprobs` after
two kills 12 s apart.

**Cause.** Only a new token reset the count of lost engines, and two losses were taken as proof.

**Fix.** Engines repeat `Started` with how far they have read, and that or a token that is made again resets the count. A chat that kills at
one place would then go on for ever, so five losses without new ground count too. Either way the chat is only a suspect: it sits out for a
random 3 to 10 s, and gets 422 if its next engine is lost as well. The black-box check accepts no 422 again.

**Test.** `tests/front/engines/test_deadly_chats.py` and `tests/checks/test_lost_engines.py`.

**Cost.** A chat that really kills takes three engines in place of two, or six if it kills far into a prompt that is read anew each time.
`Started` has one more field, which older fronts ignore. Older engines report no reading.

The script that first showed the two pauses waits 12 s before the second. The prompt now keeps what was read, and is done by then.
A copy that pauses after 3 s and 4 s more passes.
