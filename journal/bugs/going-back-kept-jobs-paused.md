# Going back to 0.4.0 left all jobs paused

**Found by** a model-run tester, with `going_back_keeps_jobs_paused`.

**How it showed.** It paused jobs, upgraded and went back, all as the manual says. Chats worked, but every job waited until its deadline.

**Cause.** The upgrade's backup had the pause, which names 0.4.0. Only 0.4.1's restore drops that record.

**Fix.** The upgrade leaves it out of its backup.

**Test.** `test_going_back_brings_back_no_pause_of_jobs` in `tests/upgrade/test_from_fenced.py`.
