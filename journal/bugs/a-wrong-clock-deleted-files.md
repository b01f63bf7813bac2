# A lone wrong clock deleted a full account's files

Found by a review of [an earlier fix](lone-clock-ended-jobs.md) (model-run).

**How it showed.** With the clock a week ahead, a full account's upload deleted a file that it had just stored.

**Cause.** Expired files give way to an upload, and one clock said which had expired.

**Fix.** A lone coordinator goes by the sweeps' stored time, which gains at most five minutes each minute. Lists hide the files that only seem expired, so the 413 names them for deleting. It names none without a key, where ids are private.

**Tests.** `test_a_lone_coordinators_clock_deletes_no_file_of_a_full_account` and `test_expired_files_give_way_once_the_sweeps_agree`.

**Cost.** After a stop, expired files can keep their room for a quarter of its length.
