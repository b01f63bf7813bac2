# A repair dropped a sound WAL

**Found by** a model-run review of 0.4.0.

**How it showed.** With the main file cut to 70%, none of ten records that only the WAL had was kept.

**Cause.** The repair let SQLite apply the WAL, and hid its errors. SQLite refuses if the file is much too short.

**The same mistake elsewhere.** SQLite also stops at the first damaged frame, so one bit cost every later commit. And a coordinator that refused such a store deleted its WAL as it closed the connection, before any repair could read it.

**Fix.** `repair/wal.py` reads the frames itself. Each checksum goes on from the one that is stored in the frame before, so frames after a damaged one can still be checked.

- If no confirmed write is missing, it applies what SQLite would. The rest is a torn commit.
- One damaged frame is applied like the others, and the records' own checksums tell what it cost. A flipped bit in its page number is corrected from its checksum.
- After more damage, the state before the gap is the base, and later records are added if their checksums prove them. The ledger is left out of that. The repair asks, as for any lost writes.

A connection now counts the commits read-only before it opens the file for writing.

**Tests.** `tests/repair/test_lost_writes.py`. In 300 seeds, a flipped bit in the WAL cost at most one record, except one that is now among the 40 that stay: it turned the header's byte order round.

**Failed tries.** Applying a frame at its damaged page number cost six records in one seed.

**What remained** was the very last frame, and [whole sectors](a-bad-sector-of-the-wal-lost-sound-records.md).

**A gap in the fix,** found by a model-run tester: one bad sector at the start took the header and the first frame's salt, so no frame seemed to belong to the WAL. The salt now comes from the first frame whose checksum follows from the one before. `test_so_is_what_follows_a_bad_first_sector` shows it.
