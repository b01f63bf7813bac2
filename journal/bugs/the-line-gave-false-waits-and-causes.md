# The line gave false waits and causes

**Found by** an independent test of the engine (model-run). The tests are the last three of `tests/engine/test_shared_line.py`.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `shared_document_refused_as_backlog` | Half of 12 questions on one document got 429, though all could be answered in 11 s | The document counted once for each waiting chat | A page counts only for the first of an account's chats that waits with it |
| `missing_slice_called_overload` | With a slice unheld, chats got 504 and were told of a line | Only chats with a stuck job heard of the slice | Those that wait behind them hear of it too |
| `evicted_turn_blocks_short_prompts` | A prompt of 30 tokens waited for seconds | A turn whose KV was taken while it waited stayed in the short queue | It moves to the long queue |

If a document's first reader leaves the line, the wait is too low until the next notice, 2 s later at most.
