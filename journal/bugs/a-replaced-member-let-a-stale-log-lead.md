# A replaced member let a stale log lead

Found by an independent test of the store's fixes (model-run). It was never released.

**How it showed.** A member hung, was replaced, and woke up. Before the other two had the new setting, one of them missed some
writes, the other lost its disk, and the replacement was down. The store started without those writes. The coordinators
refused it as gone back in time, and the replacement, which had them all, could not join.

**Cause.** The old member had learned the new configuration, which lacks its address. So it passed for
[one that had moved](new-addresses-stopped-the-store.md), and its stale disk counted in the place of its replacement's.

**Fix.** A member notes in `store/seat` the address at which it last found itself in the configuration, and reports it. One that
is still at that address has not moved.

**Tests.** `test_a_member_that_ran_on_while_it_was_replaced_does_not_stand_in_for_its_successor`.

**Cost.** One small file, and a field in the gate's report that 0.2.0 ignores. A member that was dropped while it ran 0.2.0 has no
such note, and one whose folder was emptied counts as an empty successor.
