# Batch lines took their account's chats

Found by an independent test of jobs (model-run).

**How it showed.** While a batch with `n` = 2 ran, each chat of its account got 429.

**Cause.** A line's further choices and its memory were counted as a chat's are.

**Fix.** Lines have an allowance of their own for both, and leave half of a front's memory to chats.

**Test.** `test_batch_lines_take_neither_the_chats_nor_the_memory_of_their_account`.

**Cost.** An account may hold twice as much memory.
