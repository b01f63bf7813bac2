# A hung disk stopped credit, and left deletes unanswered

**Found by** independent tests (model-run) that held one coordinator's flushes for good. Both were new in 0.3.1.

**How it showed.** The disk of the store's primary hung, and another member took over. But that coordinator's dispatchers stored no more credit, although the store was back. A delete or a cancel sent to such a coordinator got no answer.

**Cause.** Each awaited a write on a thread, with no limit. The dispatcher kept its credit on disk while the store was away, in the same loop that commits.
A search found more of the kind: the store's mark, the note of ledgers, the end of an upload, and the steward's state, which was even written on its event loop.

**Options.** A timeout around each wait leaves the thread hanging. Retries then take every thread of the default pool, which name lookups need, and a late write can overtake a newer one.
Restarting the process ends its chats, and does not mend the disk.

**Fix.** `shoal.disk.Disk` makes one owner's writes in order, on a thread that does not keep the process from ending. After 5 s it raises `OSError`, which every caller already handled for a full disk, and confirms nothing.
Until that write ends, later ones fail at once. Deletes now go through [the log of endings](../log-of-endings.md), so the other coordinators' folders save them.

With the primary's disk still hung, 20 chats earned 12,888, against 12,960 before the fault. The delete and the cancel both got 200.

**Left as they were.** The dispatcher's log of credit has its own, shorter bound. The origin's writes of model files and check keys wait, since nothing can go on without them, but an upload's last flush fails after 300 s.
Reads, deletions of files, and the few notes that a process writes as it starts, stops or changes its store are not bounded. A process that hangs in one is restarted.

**Tests.** `tests/test_disk.py`, `tests/steward/test_saved_state.py`, and `test_credit_reaches_a_store_that_is_back_while_the_disk_still_hangs`, which hangs without the fix.

**Cost.** Each write starts a thread. A disk that needs over 5 s for one small write counts as full until that ends. The steward's state reaches its file up to 0.1 s later.
