# A batch's line that waited for memory held up every new chat

**Found by** a model-run tester of the new admission (`waiting_batch_line_blocks_all_chats`). No release had it.

**How it showed.** Long replies held four fifths of the cache, and a line needed a quarter. No new chat started until replies ended, though each needed one page.

**Cause.** So that batch work gets its share, a line that was owed a pass stopped all admission until it fitted.

**Fix.** Chats pass it for as long as it will fit beside those that have passed. So it waits only for the chats that ran before it was due.

**Test.** `test_a_line_that_waits_for_memory_holds_up_no_chat_that_fits`. The one after it checks that the line still starts.

**Cost.** In a full cache the line may wait for all earlier chats, where the first few to end were enough.
