# A refused message outlived its chat

- **Found by:** an independent test of the pages (model-run). It came with [the fix of Stop](stop-missed-an-unnamed-job.md), and was never released.
- **How it showed.** A visitor without a key sent a message and deleted the chat. The idle page then posted every 30 s, and the browser kept the text.
- **Cause.** Every send counted as one that may have made a job, even after its refusal.
- **Fix.** The page notes each send, and strikes it out after a 401, or a 429 that followed no other coordinator's failure. An earlier send whose answer was lost still counts. A stopped message is also forgotten once its own key gets a 401.
- **Tests:** the three about refusals in `tests/browser/test_chat_stop.py`.
- **Cost:** one more write after a refusal.
- **After a new key.** Only the key that had sent a message looked for its job, so Stop missed it once that key was replaced. Now any key looks. If it finds nothing, the message waits for its own key, at most two days. That look can cost another account a tiny prompt and one token.
  At first the old key's 401 still erased the message before a new key could be entered, as an independent test (model-run) showed. Now only a 401 without a key does.
