# One unreadable record stopped everybody's jobs

Found by an independent test of jobs (model-run).

**How it showed.** A flipped bit in one account's record stopped other accounts' uploads and jobs. A file under a lost secret gave its account's lists 503.

**Cause.** Scans failed whole.

**Fix.** Scans and sweeps of jobs pass over such a record, and log a damaged one. A damaged ticket is written anew when its job is fetched. A later test (model-run) found that an unreadable job kept its version from retiring, so a ticket holds that only until its deadline.

**Test.** `tests/front/jobs/test_unreadable.py`.

**Cost.** Such a job or file gets 503, and can't be deleted.
