# A delete by a damaged index did nothing, or took another record

**Found by** a search for [the stale twin's mistake](a-stale-twin-lost-credit.md) elsewhere (model-run).

**How it showed.** With a record's key damaged in SQLite's index, its delete was confirmed and did nothing, so a repair brought the record back. With the row's number damaged there, the delete took that other row and its checksum.

**Cause.** Every other call checks what the index leads to, by a checksum or an edition. A delete did not. Parts, queue entries and the pause of jobs are deleted without a read.

**Fix.** A delete checks that the row has its key, and that no checksum is left if there is no row. Otherwise it fails and names the repair, as in MongoDB. A record with a damaged value can still be deleted.

**Test.** `test_a_delete_by_a_damaged_index_is_refused_and_takes_no_other_record` in `tests/store/test_damage.py`.

**Cost.** One more look-up for each delete, in its transaction.
