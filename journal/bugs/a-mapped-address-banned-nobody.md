# A ban of `::ffff:192.0.2.5` banned nobody

**Found by** an independent test (model-run).

**How it showed.** The ban was accepted and listed, and the device stayed.

**Cause.** Callers are known by their IPv4 addresses, and the ban was held against IPv6 ones.

**Fix.** Such an entry, or range, is held against IPv4 addresses.

**Test.** `tests/cluster/test_bans.py`.

**Cost.** Entries that were stored in this form now take effect.
