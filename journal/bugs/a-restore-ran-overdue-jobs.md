# A restore onto a fresh lone machine ran overdue jobs

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** A job whose deadline had passed ran again, though the manual says that it fails.

**Cause.** The time since the backup looked like [a jump of the clock](a-wrong-clock-after-a-reboot.md).

**Fix.** A backup with unfinished jobs notes that the time until its first sweep is real.

**Test.** `test_a_restore_on_a_fresh_machine_runs_no_overdue_job`.

**Cost.** The machine's clock is believed at a restore. A backup of an earlier release has no such note, so its jobs get the time that they had left.

**Later.** The note went when a lone coordinator began to [ask its kernel](../lone-clock.md).
