# The chat page lost drafts, typing and finished replies

- **Found by:** an independent test of the pages in Chromium (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| The draft of a first message was gone after a visit elsewhere | It was kept under the id of a chat that was in no list | Opening the page, and New chat, go to such a chat first |
| Two tabs spoiled each other's drafts | A chat had one draft, which every tab wrote, even on opening it | A tab also keeps its own. A copy follows its original, and sending drops only the text that was sent |
| A deleted chat's draft stayed in the box | Only the stored one was removed | Both are |
| The key dialog took the rest of a message | Any 401 opened it | It opens by itself only for a message that was not yet accepted, and while the box is empty |
| A retry that was stopped erased a good reply | Retry overwrote the turn at once | The turn carries the earlier reply until the new one has finished |
| Another account's key failed a running reply for good | Its 404 was read as "gone" | A turn, and a pending stop, note their key's last four characters. A 404 under another key waits for the first |

- **Cost:** those four characters stay in the browser's history of chats. If two tabs have different drafts for one chat and both close, only the later draft stays.
- **Tests:** `tests/browser/test_chat_keeps.py`.
