# One damaged record stopped all retries, or the sweep of answers

Found by the developers, who looked for the jobs' mistake elsewhere.

**How it showed.** With one damaged checkpoint, every retry that had no stored answer got 503. Behind a damaged answer, no other was ever deleted.

**Cause.** A scan fails as a whole.

**Fix.** These scans log a damaged record and pass over it, as those of jobs do.

**Test.** `tests/front/ids/test_damaged_records.py`.

**Cost.** None.
