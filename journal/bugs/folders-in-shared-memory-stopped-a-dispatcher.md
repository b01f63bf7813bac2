# Folders in shared memory stopped a dispatcher

**Found by** reading [the ring of calls](../unpaid-calls.md) for what another user's files could do (model-run), before its release.

**How it showed.** With 1,500 folders named like rings in `/dev/shm`, a dispatcher held 1,524 descriptors instead of 24. Under a hard limit of 1,024 it crashed at every start. Any user of the machine can make such folders.

**Cause.** A folder opens like a file. `os.fdopen` then refuses it, and leaves open a descriptor that it was only given.

**Fix.** `open` gets an opener, so it owns the descriptor and closes it.

**Test.** `test_folders_that_others_put_there_use_up_no_descriptors`, which failed without the fix.

**What held.** A real `shoal up` gave the same reply across three kills of its dispatcher, with `/dev/shm` absent, read-only, full, smaller than a ring, filled after the start, or of 64 MB.

**Cost.** None.
