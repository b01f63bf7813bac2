# A repair ignored a backup that had the lost writes

**Found by** a model-run tester, with `repair_ignores_newer_backup`.

**How it showed.** One bit of the WAL was damaged. `repair --backup` took nothing from a backup that had the lost writes, and did not say so. Five of five ids got a second answer. Restoring the same backup lost nothing.

**Cause.** A backup counted only if the store was not behind it, which is just when it matters least. Even then it gave only kinds of record that are never deleted.

**Fix.** A store that has lost writes, has unnamed holes, or is behind its backup now gets all that a restore would give it (`repair/filling.py`). Editions say which of two writes is the later. The ledger comes whole from whichever side has the later head, since shards from one and runs from the other would pay twice.
Such a store gets a new identity, so the log of endings deletes again what comes back. A backup of an earlier identity fills only gaps, and one of a later identity is refused.
A damaged answer, file or page of use now comes from the backup too. A job still does not, unless the operator has agreed to a loss: an open job from the backup could end in a second way.

**Not taken.** Refusing, and advising a restore, would lose all that came after the backup and is still sound.

**Tests.** `tests/repair/test_lost_writes.py` damages the file and the WAL at random, with bits, zeros and cuts. Every record of the backup must be kept, and any other loss must be named or asked about. It passed 400 seeds once, and keeps 60.

**What that test found.** If the page with the count of commits was lost together with the WAL, the repair took it that no write was missing, and 30 vanished unsaid. It now asks.

**Wrong guesses.** I first took a job's head from the backup if that had no queue entry for it. But a backup reads queue entries before heads, so an open job can lack one.
