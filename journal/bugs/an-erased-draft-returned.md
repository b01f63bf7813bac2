# An erased draft returned, and three faults of the chat page's address

Found by independent tests of the pages and the clients (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A draft that was erased in a second tab came back at once, and was sent with the next message | The fix for two tabs' drafts took "erased here" for "never typed here" | The two are stored differently |
| Through a tunnel, the page could take its key to another cluster on the user's machine | It used every URL of the directory | A cluster's loopback counts only if the page's own port is on its list |
| A bookmark named one chat | The page wrote the latest chat's id into a plain address | The id goes into the history's state |
| `/chat/` gave 404 | It had no route | It redirects, as `/join/` does |

**Tests.** The last three of `tests/browser/test_chat_keeps.py`.
