# A restore that outlasted a forced start ended with holes

**Found by** a reading of the code (model-run), and shown on three real members.

**How it showed.** While `shoal store restore` waited for a read of its file, two members were lost, and the third, which lagged, was forced to start.
The command went on, said "Restored 60001 records" and exited 0. The store had 51,521. If it was run again after a forced start, the store was whole, but
`reinstate --all` reinstated nobody.

**Cause.** A restore trusted that what it had written stayed. And a forced start is passed over during a restore, but the primary went on showing it, so the first client
took it for a later setback than the restore.

**Fix.** A restore, and the move of a `store.sqlite`, renew their claim before each batch, which fails if the store has gone back. At the end they read every record back,
between two more renewals. Each try begins an identity of its own, whose mark is written last and names the forced start as past.

**Tests.** In `tests/store/test_mark.py`, the restore whose store goes back at any step, and the one that is run again after a forced start.

**Cost.** A restore of 15,000 records of 2 kB into three members took 15 s in place of 7 s, in one run each on crowded cores. A forced start between a renewal and the next call was [mended later](a-forced-start-between-two-calls-of-a-restore.md).
