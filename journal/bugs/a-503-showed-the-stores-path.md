# A 503 showed the store's path and a record's key

**Found by** a model-run tester of 0.4.1's later fixes, who deleted a file with a damaged index.

**How it showed.** The client's error had the path of the server's SQLite file, and the key of the damaged record.

**Cause.** Most calls hide a failure of the store behind one message, but the last resort passed its text on. By reading, a full disk and MongoDB's errors could do the same.

**Fix.** For damage, and for any failure that quotes the database, the client gets that one message. It names `shoal store repair` if there is damage. The front logs the text. To hide every cause was tried first, but that also hid Shoal's own, such as a missing leader.

**Test.** `test_only_the_log_shows_where_the_damage_is` in `tests/front/ids/test_damaged_records.py`.
