# After going back to 0.2.1, an honest worker was dropped again and again

**Found by.** an independent test of upgrades (model-run).

**How it showed.** A worker had receipts for a retired version of arithmetic 2. Each claim ended its connection, and 16 of 25 chats failed.

**Cause.** A retired slice's check keys stay for a day. 0.2.1 can't read those of arithmetic 2, and takes that for the device's fault.

**Fix.** Until the upgrade has ended, such keys get another file name when their slice retires. 0.2.1 finds none, and defers the claim. Giving all new keys that name would have hidden them from 0.3.0 too.

**Cost.** A cluster that goes to 0.3.0 within that day defers those claims as well.

**Tests.** `tests/upgrade/test_old_releases.py`.
