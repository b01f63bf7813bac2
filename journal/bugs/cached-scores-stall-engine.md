# Cached scored prompts made a front give up a healthy engine

**Found by** an independent test of the core (model-run).

**How it showed.** Four batches of 16 scored prompts of 21,000 tokens, with a cached prefix, got 422, and so did other accounts' chats.
Nothing had failed.

**Cause.** The engine recalled and sent all scores of all the chats of a frame in one turn of its loop, so no keep-alive left for over 0.8
s.

**Fix.** Messages from fronts and engines are taken 5 ms at a time, links by turns (`engine/inboxes.py`). That also covers the starts of a
large failover. A chat that waits for a prefix that another is scoring is sent its scores as they come. One chat's tokens still leave in one
frame, since a resumed reply's earlier tokens have no digests.

**Test.** `tests/engine/test_inboxes.py`, and `test_scores_that_another_chat_makes_are_passed_on_as_they_come`.

**Cost.** A start is handled one turn of the loop later. One cached prompt is still one step, as long as its length makes it.

**Left.** With the fix, on five crowded cores, all batches and chats ended well, but a bystander once waited 5.7 s. That was not traced.
The four answers, of 32 MB each, are written to the store at about that time.
