# Identities that computed nothing filled the ledger

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** One address left 25,998 lasting entries in 130 s, by answering each first probe wrongly. A ranking then paused all streams for two seconds. By reading, a shard past 15 MiB would have crashed every leader.

**Cause.** A wrong probe was recorded like wrong work, with the device's names. Rankings and pages went through all devices at once. Folding did not expect a refusal by the store.

**Fix.** A probe that is wrong, declined or wrongly claimed leaves no record; a wrong one still bars its device. Rankings yield every 200 devices, and pages merge the shards. A full shard drops the names of those that earned least, and a fold that the store still refuses is logged and tried again.

**Test.** `tests/dispatch/test_strangers.py` and `tests/ledger/test_races.py`.

**Cost.** `refused` no longer counts probes, and a right claim of a declined probe is answered `claims_probes`, which earns nothing either. Owners add up only devices that have earned. Entries that were made before stay.
