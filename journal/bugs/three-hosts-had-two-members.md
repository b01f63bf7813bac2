# Three hosts had a store of two members

Found by an independent test of the store (model-run).

**How it showed.** Hosts that were added one at a time left a store that one loss stopped, while `shoal store status` exited
0.

**Cause.** `shoal init` kept the first host's members even if they were two, and the status asked only whether all vote.

**Fix.** `shoal init` fills the members up to three. An empty member enters the replica set by itself if its settings have
all the others, and those ask it from then on, whatever their own settings say. The status exits 0 only with three.

`shoal init` rewrites the earlier hosts' settings first, so an interrupted growth never leaves the first on SQLite.

**Tests.** `test_hosts_that_are_added_one_at_a_time_are_three_members`, the third member in `tests/store/test_growth.py`, and
`test_commands.py`, which used to expect exit 0 with two members.

**Cost.** A script that waits for two members with `shoal store status` now gets exit 1.
