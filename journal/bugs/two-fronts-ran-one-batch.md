# After a pause, two fronts computed every line of a batch

Found by an independent test of clients' records (model-run).

**How it showed.** A coordinator was paused for 8 s. Afterwards it computed 683 lines, and another 687, for 683 results.

**Cause.** A front keeps another's batch while it has results to store. It also went on starting lines, so it always had some.

**Fix.** It starts no line of a batch that is not its own.

**Test.** `test_a_front_starts_no_more_lines_of_a_batch_that_is_anothers_again`.

**Cost.** The lines that it had begun may still be computed twice.
