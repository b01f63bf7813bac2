# An import deleted the only good slice, and uploads failed on ordinary settings

**Found by** independent tests of outside services and of earlier reports' leads (model-run).

**How it showed.** A store that lost power kept a file at full length with a tail of zeros. The resumed `import --upload` deleted its good copy, and ended well.
Uploads also failed where a key may not list the bucket, dropped an address's login, and ended in a Rust panic for an endpoint without its scheme.

**Cause.** `Uploader.move` went by the file's size. Only 404 counted as absent. The library neither sends a login nor checks its settings.

**Fix.** A slice is deleted only after the store has given it back with the right hash, and is put again if it has not. A 403 before the PUT counts as absent; the PUT then shows whether the key is good.
The login goes as a header, and is left out of messages. The settings that go into addresses and headers are checked by name.

**Tests.** `tests/model/test_uploading.py`. The finder's stand-in store answered no GET, so it could not be read back from. Its script was rerun with GET added.

**Cost.** `import --upload` downloads each slice once, which a cloud may bill. `shoal model upload` deletes nothing, and still goes by size.
Reading back can't show that the store has the file on its disk rather than in its memory.

## `shoal model upload` had the same fault

It skipped each slice that the store had at the right size, and read nothing back. So it reported success over a damaged slice, and an operator might then delete the good copy.
Both commands now share one step, which reads a slice back before it skips it and after it writes it. Two tests in `tests/model/test_uploading.py` failed without that.

An upload now also downloads the whole model, and a resumed one downloads what it had sent. A store's own checksum would save that, but an ETag is no hash of the content for a multipart upload, and a plain HTTP store has none.
