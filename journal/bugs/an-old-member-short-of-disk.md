# A 0.2.0 member that was short of disk let a stale log lead

Found by reading, in an independent test of the store's fixes (model-run).

**How it showed.** During an upgrade, the member with the only whole log runs 0.2.0 and is low on disk. The other two start without
it, also if one of their disks is old.

**Cause.** That release reports a low disk as unreadable, so [the fix for later members](a-stale-log-led.md) did not reach it.

**Fix.** A report without a name is of an earlier release. While one of those says unreadable, no later member leads or follows,
unless the start is forced.

**Tests.** `test_a_member_of_the_last_release_that_may_only_be_short_of_disk_is_waited_for`.

**Cost.** A store that is down also waits for a 0.2.0 member whose disk really is corrupt, until that one is upgraded or emptied.
