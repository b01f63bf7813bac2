# Counting tokens took a chat

Found by a model-run tester of 0.4.0.

**How it showed.** While an account's one chat ran, `count_tokens` got 429 `too_many_chats`.

**Cause.** Both routes entered the account's quota alike.

**Fix.** It counts only as a request, and its body is read under the same limit as a job's.

**Tests.** `test_counting_tokens_takes_no_chat_but_is_a_request`.
