# An empty store was founded by accident

Found by an independent test of the store (model-run).

**How it showed.** After `store.sqlite` was lost, the nightly backup made an empty one, and the coordinator then started on
it. A file of no bytes was taken for a new store, and SQLite deleted its WAL. Adding `store_uri` began an empty store in
silence.

**Cause.** Every connection made the file and its table, and the start asked only whether the file existed.

**Fix.** Only a first start, a bootstrap and a restore make the file, under the folder's lock. Others refuse a missing or
empty one before SQLite sees it, and stop if it is removed while they run. An empty store of any kind is refused by a
coordinator that has had one, and by the commands.

**Tests.** `test_only_a_bootstrap_or_a_restore_makes_a_store_where_there_was_one`, and the empty store in
`tests/store/test_mark.py`.

**Cost.** One `stat` for each call to SQLite.
