# A worker lost the receipts of unsettled work

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** Receipts kept by Ctrl-C were dropped in silence if their slices were gone at the next start, which cost 7,440 credit in one case.
A worker that was killed, or whose terminal closed, lost all of them.

**Cause.** A receipt had only the work, so a claim needed the slices. Receipts were written only at an orderly end, and SIGHUP was none.
A tab did not save receipts while any dispatcher heard it, and erased the saved ones as soon as it had sent their claims.

**Fix.** A receipt keeps its result, up to 128 MiB in all. Past that it has the work alone, so that a long outage of the store stops calls no sooner
than before. Such a receipt, like one from 0.2.0, waits a day for its slices. Receipts are written within a quarter of a second of losing their
dispatcher, and after 10 to 20 s without a fate. SIGHUP stops a worker in order. A tab saves by the same rules, and keeps a receipt until its fate comes.

**Tests.** `tests/worker/test_strongbox.py`, `tests/worker/test_core.py`, and `test_a_claim_that_waits_outlasts_a_reload_and_is_not_counted_twice` in
`tests/browser/test_join_page.py`. An earlier test required that a receipt without its slice be dropped, and these replace it.

**Cost.** Up to 128 MiB more memory, and disk writes during an outage. The file's entries have more fields: that of 0.2.0 opens, but 0.2.0 does not read the new one.
A worker that is killed in the same second as its dispatcher was [mended later](killed-with-its-dispatcher.md).

## A file that could not be read was deleted

A review (model-run) took away the right to read the receipts' file for one start, as a run under `sudo` would. The worker took it
for empty and deleted it, and its 162 calls were never paid. Such a file is now left alone, like another identity's:
`test_a_file_that_one_run_cannot_read_is_left_for_the_next`. So a damaged file stays until its owner deletes it.
