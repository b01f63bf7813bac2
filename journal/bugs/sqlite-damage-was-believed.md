# Damage in SQLite was believed

Found by an independent test of the store (model-run).

**How it showed.** One flipped bit changed a device's credit from 6,596 to 22,980, and a backup certified it. One in the WAL
dropped every later write.

**Cause.** SQLite has no checksums in its pages, and takes a bad frame for the end of its WAL.

**Fix.** A second table has each record's key and checksum, and every read compares the two, so a record that changed or
vanished is an error. The count of commits is also written beside the database, and a database that is behind it is refused.
A column was rejected, since a running coordinator of 0.2.0 could not have written to that table. A first version let a scan
return a key that was damaged in the index alone; about 3,900 single flips found it once, and scans now compare that key with
the row's.

**Tests.** `tests/store/test_damage.py`, which flips two bits of every used byte in a small store's pages.

**Cost.** Each key is stored once more, and a commit writes two more pages and a small file, with no further fsync. The first
start reads all records once. A damaged record fails every backup until an earlier one is restored.
