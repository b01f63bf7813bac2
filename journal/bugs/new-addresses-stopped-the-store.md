# New addresses stopped a healthy store

Found by an independent test of the store's fixes (model-run). It was never released.

**How it showed.** Three members were stopped cleanly and started with other ports, or with host names for their IP
addresses, or with an empty machine at a new address in the place of a dead one. Release 0.2.0 starts each time. Now the store
stayed down, and its advice was `force-start`, which suspends every key.

**Cause.** Since [a stale log led](a-stale-log-led.md), the gate asks every host of the stored configuration. It waited for
addresses that nobody had any more, and counted a member twice if it answered under two names.

**Fix.** An answer from a process that has already answered is dropped. Silent hosts are not waited for if the settings have
a successor for each: a member at an address that the configuration lacks, whose disk then counts as theirs, so as the one bad
disk if it is empty. A member that was dropped and comes back with its old configuration is no successor. With no successor,
as when the settings lack the third member, the gate waits as before.

**Tests.** In `tests/store/test_growth.py`, the tests of other addresses and of a stop around a replace. In `test_gate.py`, who is a successor.

**Cost.** A member that was left running when it was replaced [passed for one that moved](a-replaced-member-let-a-stale-log-lead.md).
