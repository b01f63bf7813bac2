# A large line waited for as long as chats did

**Found by** its author, who left it in [the fix for a warm cache](a-warm-cache-stopped-all-batch-work.md).

**How it showed.** A batch's line that needed over a quarter of an engine's memory never began while chats queued for memory there.

**Cause.** Chats made room only for small lines. At one token in 50, a large one would have held its memory for hours.

**Fix.** What a batch is owed was capped at one pass. Now a large line saves its share while it waits without memory, until that covers its prompt and the promised part of its reply.
Then chats make room as for a small line. It spends its savings one pass at a time, at a reply's rank, and no new chat preempts it while they last, unless it lacks a slice. So it holds its memory about as long as a reply of that many passes.

**Not chosen:** spending the savings at once. Thousands of rows at a reply's rank would be every reader's gap.

**A failed try** saved only for a line that had been found to lack memory. A line that is not due is never tried while chats lack memory, so none saved.

**Test.** `test_a_large_line_saves_up_its_share_and_then_holds_its_memory_only_as_long_as_a_chat`, with 5, 9 and all 16 pages of 16. It has not run with real processes.

**Cost.** New chats that don't fit beside such a line wait for it. A line that needs all the memory also waits for the running chats to end, and keeps new ones out meanwhile.

## What the fix broke

A model-run tester let chats fill the memory, and then stop. The line began on the idle fleet with a part of its price saved. It ran on the ordinary budget, so its savings hardly fell, and it kept long prompts out for its whole reply: 14 of 14 got 429.

Now each of its tokens spends savings. With that change, all 14 were served, in one run. Keeping a line only while chats run was tried too, but a line that needs all the memory then never ends.

**Test.** `test_a_large_line_keeps_chats_out_only_for_the_tokens_that_it_has_saved`.
