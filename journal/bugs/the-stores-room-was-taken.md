# A publish or a backup took the store's room

Found by an independent test of the operator's tools (model-run).

**How it showed.** A publish left 283 MiB on each member, and the store stayed down after the next restart, while the status
had exited 0. A backup onto the store's disk left too little for chats. Large answers failed every backup over a slow link.

**Cause.** The origin spared 256 MiB, a member needs 512, and a backup spared nothing. Pages had 200 records whatever their
size.

**Fix.** On the store's disk both leave 1 GiB to a member, and a backup leaves 64 MiB to SQLite. The status exits 1 while a
member could not start again. A backup and the sweep of answers fall back to small pages, and a restore writes about 4 MiB at
once.

**Tests.** `test_a_publish_leaves_a_member_the_room_that_it_needs_to_start`,
`test_a_backup_leaves_the_store_room_on_its_own_disk`, the test of large records beside it, and the full disk in
`tests/store/test_members.py`.

**Cost.** A publish needs 768 MiB more on a member's disk. A backup of a store that is away fails after 14 s, not 7.
