# Growing to three dropped the live store

Found by an independent test of the store (model-run).

**How it showed.** A host that still had an old `store` folder grew to three. The old data served, and the live
`store.sqlite` was renamed uncopied: credit fell from 5,160 to 212. With a cloned machine's leftover file, two files were
mixed, or the wrong one won.

**Cause.** A member retired its file whenever the replica set was open or not empty, and every member with a file copied it
in. Copies were told apart by name and size.

**Fix.** The gate starts nothing while two members have a file, or while one has a file and any holds a store that has
served. A member with a file does not join an open store. A file is retired only after it was verified and copied, or found
record for record in the store. Copies are told apart by their digest. `shoal store serve` moves in as a coordinator does.
Choosing the later file by its mark was left out, since files of 0.2.0 have none.

**Tests.** `tests/store/test_growth.py` (the clone and the old folder), and
`test_an_embedded_store_moves_in_only_if_it_has_no_rival`.

**Cost.** The operator must move a rival file away. Reports between gates have new fields, which 0.2.0 ignores. A member of
0.2.0 does not report that its store has served, so there only the coordinator's mark stands guard.
