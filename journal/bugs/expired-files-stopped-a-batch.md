# Expired files stopped a running batch

**Found by** a model-run tester of 0.4.0. An account listed no file, yet 300 of its batch's 400 lines got `storage_full`.

**Cause.** Expired files stay for a day, for the batches that read them. An upload or a new batch made them give way, but a running batch only counted its room. And only the account's own gave way, though its room depends on what all others hold.

**Fix.** Everything that needs room goes through `Files.make_room`, which now takes any account's expired files.

**Test.** `tests/front/jobs/test_expired_files.py`.
