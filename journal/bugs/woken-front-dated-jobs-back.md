# A woken front dated jobs back

Found by an independent test of jobs (model-run).

**How it showed.** After a pause of 60 s, a front accepted jobs with a time 50 s in the past, and they failed at once.

**Cause.** It took the clock readings that had lain in its socket for new ones.

**Fix.** A reading that seems set back counts only once it has stayed so for 3 s.

**Test.** `test_old_news_sets_no_clock_back_but_a_clock_that_was_set_back_does` in `tests/front/jobs/test_passing_states.py`.

**Cost.** Other fronts follow a clock that is set back 3 s later.
