# A backup held a finished job without its binding

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** A waiting job ran and ended during a backup. In the backup it had its answer, but its id was bound to no version. After a restore and a publish, a plain retry could get another answer.

**Cause.** A backup's last step copies changed heads again, for the sake of batches. Ids had been copied before that.

**Fix.** A response's head is not copied again. Ids are read after heads, so every ended response has its binding.

**Test.** `test_a_response_that_ends_during_a_backup_is_not_there_without_its_binding`.

**Cost.** Such a job runs again after a restore, like any that was unfinished.
