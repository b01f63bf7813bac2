# An error in taking a dispatcher's frame hung its chat

**Found by** an independent test of the promises (model-run). A request that should have crashed its engine once hung until its deadline instead.

**Cause.** By reading: an error in a step ends the engine, so its chats move. One that was raised while a dispatcher's frame was taken only dropped that link.
The job was closed by then, so nothing sent it again.

**Fix.** Such an error ends the engine too.

**Test.** `test_a_dispatchers_frame_that_fails_is_a_crash`.

**Cost.** The engine's other chats pause and move, as for any other bug in it.
