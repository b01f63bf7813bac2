# A warm cache stopped all batch work

**Found by** a model-run tester. It was new in 0.4.0.

**How it showed.** A batch of 120 tokens finished no line in 75 s on a nearly idle fleet, beside one user's chats.

**Cause.** A line could take only memory that was free or unused for a minute. Tokens that the batch was owed made no exception.

**Fix.** A line evicts idle pages as a chat does if the batch is owed tokens, or has no line running. The tester proposed the first condition. The second is for chats of one token, which keep the cache warm and earn the batch nothing.

The same mistake was one step further on. While chats queued for memory, no line was let in, and each new chat preempted any that ran.
Now, once the batch is owed a whole pass and has no line, new chats wait until its first line fits. They don't preempt the last line while other chats run.

**Tests.** `test_batch_work_goes_on_while_recent_conversations_fill_the_cache` and the next. The tester's three lines now took 1 s.

**Cost.** Batch work can take one line's memory from cached conversations, or from waiting chats.

**What was left,** [and is now fixed](a-large-line-waited-for-ever.md). A line that needs over a quarter of an engine's memory still waited for as long as chats queued for memory there. It would otherwise halve the chats for hours, at a fiftieth of their pace.
