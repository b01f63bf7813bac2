# A silent member behind NAT paused writes for 45 s

**Found by** the store's own trials of cut-off primaries, [once in 24 cuts](../store.md#a-secondary-that-waits-for-ever).

**How it showed.** The primary fell silent behind a proxy, a secondary waited for its log, and the gate restarted that secondary's `mongod`. Writes paused for 43.5 s.

**Cause.** A `mongod` that starts looks for itself in the configuration. If its address there is not one that it listens on, it dials the members, and waits
30 s for a silent one. The test scripts this: no write succeeded in 20 s behind the proxy. With the same steps and no proxy, the whole test passed in 14 s.

**Fix.** We know of no setting for that wait. While `mongod` has not logged that it has its configuration, its gate shuts a connection to another member that has lasted a second or two.
It borrows the socket with `pidfd_getfd`. The member's own address is never shut, and each other one at most once for each start, so a `mongod` that words its log otherwise loses little.

**Tests.** `tests/store/test_silent_member.py`, which now passes in 14 s behind the proxy too.

**Cost.** None where a member's address is its own. Where the system forbids that call, the wait remains.

## `force-start` still waited, with no NAT

An independent test of the operator's tools (model-run) froze two of three coordinators, and `force-start` took 74 to 77 s.
The gate reads a disk with `mongod` on a spare port, where it never finds itself, and that start was left out of the fix. It no longer is, and the script's command takes 16 s.

The test is `test_a_member_reads_its_disk_without_waiting_for_the_silent_ones`, in the same file. It has no further cost.
