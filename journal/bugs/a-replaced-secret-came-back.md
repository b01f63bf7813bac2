# A replaced secret came back from an old copy of the site

**Found by** a reading of the code (model-run), and shown on a real coordinator.

**How it showed.** After `shoal rotate secret`, `shoal rotate admin-key` was run in a backup of the site, and its `secret` was copied as the command said. The new admin key worked.
From its next start the coordinator ran under the secret that had been replaced, and so without the one that sealed its later answers.

**Cause.** The store knows only the founding secret, which all copies share. Within a site, a rotation also began from the top copy, even if a coordinator's was later.

**Fix.** A coordinator keeps a digest of each replaced secret in `<dir>/retired-secrets`, and does not start under one. While it runs it takes no admin key from such a file, so the slip shows at once.
A rotation begins from the copy with the longest history.

**Tests.** `test_a_secret_that_was_replaced_does_not_come_back_from_an_old_copy_of_the_site` in `tests/cluster/test_operations.py`, and the secret from a backup in `tests/deploy/test_site.py`.

**Cost.** To undo a rotation on purpose, remove that file. A folder that never ran under the later secret can't tell.

## Its advice lost ids and answers

An independent test of the operator's tools (model-run) did as the refusal said, and rotated the secret in the old copy. The coordinator started, and five of five retries of ids from between the two rotations got 409.
The new file's history lacked the secret that had sealed them, and the folder knew only secrets that were replaced.

It now notes every secret that it has run under, in `known-secrets`, and refuses a file of its own cluster that lacks any. The advice is to copy the latest secret into the old site.
The test had asked for the wrong advice to work. It now wants that file refused too, and then follows the right advice.
The script's set-up fails at that refusal, so a copy of it follows the new advice, and all six retries get their answers.

An operator who overwrites the last copy of the latest secret still loses the ids of its time. They get 409, and never a second answer.

## A stray secret that never served kept the right one out

A review of that fix on real coordinators (model-run) started a new machine under a secret from an old copy of the site. It never reached the store, but refused the right secret from then on.
A secret was noted at the start, before anything was sealed under it. It is now noted with a digest of `last-mark`, and counts only once that has changed.

The test is `tests/config/test_known_secrets.py`. The cost is that a secret does not count if its coordinator never saved a mark under it.
