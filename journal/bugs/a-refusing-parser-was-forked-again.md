# A parser that crashed while refusing was started again

**Found by** a reading of the code (model-run). It was not seen in use.

**How it showed.** When a grammar's process runs into a limit, its parent forks another to say so. If that one was aborted too, a third
came, and so on. A crash that repeats, as for lack of memory, would have been forked without end.

**Cause.** The parent answered for every child, also for one that was itself an answer.

**Fix.** It answers once for each socket, and then closes it. The asker counts that as a lost process, and gives up after ten.

**Test.** `test_a_process_that_crashes_while_it_refuses_is_not_started_again` in `tests/model/test_parsers.py`.

**Cost.** None.
