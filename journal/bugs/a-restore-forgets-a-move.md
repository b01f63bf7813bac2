# The docs did not say that a restore forgets an identity's move

**Found by** an independent test (model-run), once, and shown again on a real coordinator and worker.

**How it showed.** After a restore from before `shoal identity move`, the worker served on. At its next start it exited, and asked for that command again. Another copy of the old identity could move first, and `shoal store rebind` gave the id back.

**Cause.** A move is one record, which names the key that holds the id. It is lost like any write after the backup began.

**Credit** is neither lost nor doubled by that, since it stays under the id and never moves. The device had 188 in the backup and after the restore, and 376 after the same chat again, as without a restore.
One run in eleven, on crowded cores, ended with 564, and its logs were not kept. The likely cause: a device whose round trip is over 1 ms computes sums and proofs apart, and earns for both. With that forced, a chat earned 376, with or without a restore.

**Fix.** Only the docs and the command's warning changed: they list it among what a restore gives up.

**Tests.** In `tests/front/accounts/test_deeds.py`, the move that a restore forgets.

**Cost.** Until the device moves again, whoever has its old secret can take the id, as before the first move.
