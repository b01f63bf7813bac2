# A copy of the store could not be restored from a read-only disk

Found by an independent test of the operator's tools (model-run).

**How it showed.** `shoal store restore` called a good copy of `store.sqlite` unreadable, if it could not write to the copy's folder.

**Cause.** The copy is in WAL mode, and SQLite makes a WAL and its index beside such a file, even to read it.

**Fix.** A file with no WAL is opened as immutable. With a WAL but no index, the index is kept in memory.

**Tests.** `test_a_copy_of_a_stores_file_is_restored_without_a_write_to_its_folder`.

**Cost.** None.
