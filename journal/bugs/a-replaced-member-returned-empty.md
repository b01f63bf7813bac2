# A replaced member that returned empty let a stale log lead

Found by reading, in an independent test of the store's fixes (model-run), and then shown with real members. It was never released.

**How it showed.** A member was replaced, and the other two kept their old settings. One of them fell behind, the other got an
old disk, and the replacement was down. The replaced member started with an empty folder, and the store started without its last writes.

**Cause.** An empty member at an address that the configuration lacks counted as the successor of the silent one. So did one that
was dropped under 0.2.0, which has [no note of its seat](a-replaced-member-let-a-stale-log-lead.md). Nothing on such a disk tells a
successor from a predecessor.

**Fix.** The member that would lead decides by what it knows itself. It notes in `store/known-hosts` the hosts of the configuration
that its settings have had, and leaves out a silent host only if that is among them: then its settings were edited, and are not
merely old. With no note, as after 0.2.0, it does so only if the members' ids show that none was ever replaced.

**Tests.** `test_a_replaced_member_that_returns_empty_does_not_stand_in_for_its_successor`, with and without notes, and the rule in `test_gate.py`.

**Cost.** One small file, and two fields in the gate's report. A store whose members were changed under 0.2.0 must start once under 0.2.1
before its addresses change. The ids don't show a member that 0.2.0 dropped in one `replace` and made up for in a later one.
