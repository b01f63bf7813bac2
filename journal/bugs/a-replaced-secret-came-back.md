# A replaced secret came back from an old copy of the site

**Found by** a reading of the code (model-run), and shown on a real coordinator.

**How it showed.** After `shoal rotate secret`, `shoal rotate admin-key` was run in a backup of the site, and its `secret` was copied as the command said. The new admin key worked.
From its next start the coordinator ran under the secret that had been replaced, and so without the one that sealed its later answers.

**Cause.** The store knows only the founding secret, which all copies share. Within a site, a rotation also began from the top copy, even if a coordinator's was later.

**Fix.** A coordinator keeps a digest of each replaced secret in `<dir>/retired-secrets`, and does not start under one. While it runs it takes no admin key from such a file, so the slip shows at once.
A rotation begins from the copy with the longest history.

**Tests.** `test_a_secret_that_was_replaced_does_not_come_back_from_an_old_copy_of_the_site` in `tests/cluster/test_operations.py`, and the secret from a backup in `tests/cluster/test_site.py`.

**Cost.** To undo a rotation on purpose, remove that file. A folder that never ran under the later secret can't tell.
