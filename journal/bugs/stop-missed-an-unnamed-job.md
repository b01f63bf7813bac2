# Stop missed a job whose acceptance never arrived

- **Found by:** the chat page's developer, who [admitted it](../admitted.md).
- **How it showed.** The answer to a `POST` was lost, and the user chose Stop or deleted the chat. The job ran on, and kept one of the account's chats.
- **Cause.** Only that answer names the job.
- **Fix.** The page stores that it has sent a request. After Stop it posts a full stop under the same id. A 409 shows that the cluster has the message, so the page repeats it to learn the job's id. Either job is then deleted. This outlasts the tab.
- **Not taken:** simply repeating the request. That could deliver a message hours after its user stopped it.
- **Tests:** `tests/browser/test_chat_stop.py`, one of them with a real front.
- **Cost:** one more write before each request. If the message never arrived, the account may pay for a tiny prompt and one token. The browser keeps the request's text, even of a deleted chat, until the cluster has answered to the key that sent it, or the page is opened two days later.
