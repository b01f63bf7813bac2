# A background retry was checked as a new request

Found by an independent test of jobs (model-run).

**How it showed.** After a publish, an answered request that named its version got 404 with `background`.

**Cause.** It was checked against the serving version, though its id was bound.

**Fix.** Only an id that no engine has taken is checked.

**Test.** `tests/front/jobs/test_versions.py`.

**Cost.** None.
