# A poll threw a finished batch's answers away

Found by an independent test of jobs (model-run).

**How it showed.** The store was paused until after the deadline. A poll at another front then marked finished lines as `batch_expired`.

**Cause.** That front raced the one that had the answers. And the status followed from the time alone.

**Fix.** A front tells the others while it has unsaved lines, and none gives lines up meanwhile. A batch is `expired` only if some line had no result.

**Test.** `test_a_batch_that_finished_in_time_keeps_its_lines_past_its_deadline` in `tests/front/jobs/test_passing_states.py`.

**Cost.** An overdue batch gets 503 while a living front can't store its lines.
