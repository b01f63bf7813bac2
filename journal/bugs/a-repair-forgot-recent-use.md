# A repair forgot an account's recent use

**Found by** a model-run tester, with `repair_forgets_recent_use`.

**How it showed.** A repaired total fell from 960 tokens to 20, though all were used in the last minute.

**Cause.** The repair put the backup's total in place, and left the sound pages to be counted when they close, two days later.

**Fix.** It counts them at once. A total remembers what it has of each page, so nothing counts twice.

**Test.** `test_a_lost_total_has_all_use_whose_pages_are_still_there` in `tests/repair/test_lost_writes.py`.
