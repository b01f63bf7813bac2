# A stale log led the store

Found by an independent test of the store (model-run).

**How it showed.** Credit, ids and revocations went back in three ways: the member with the whole log was low on disk, one
empty member had a `bootstrap` file, or a third member voted before the others had it in their settings.

**Cause.** A low disk was reported as unreadable, and so excused as the one bad disk. Any founding mark excused two empty
disks. The gate took its members from the settings alone.

**Fix.** A member that is low on disk reports no log, so all wait for it unless the start is forced. A founding excuses empty
disks only if every member with data is itself still founding. Members report their stored configuration, and the gate asks
every host of the newest one.

**Tests.** In `tests/store/test_members.py`, the tests of a full disk and of wiped disks; in `test_growth.py`, the third
member. The test of a full disk used to demand that the other two start without it, which was the bug. It now has an old disk
as well, and demands that they wait and lose nothing.

**Cost.** Availability: a store that is down stays so until the low disk has room. A dead member that was taken out of the
settings, but never by `shoal store replace`, is still waited for, unless it has
[a successor](new-addresses-stopped-the-store.md).
