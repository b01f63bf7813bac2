# The black-box judge excused too much

**Found by** a review of the check's excuses (model-run). No recorded run is known to have hidden a bug behind them.

| Excuse | Cause | Fix | Test |
|---|---|---|---|
| The loss of one front excused every open request of its coordinator | A client can't tell which sibling has its connection | Each request notes its port. As the check strikes, it reads from `/proc` which ports the siblings have, and those get no excuse | `tests/checks/test_lost_siblings.py` |
| Any fault but a dispatcher's excused a job's `version_gone`, even if no version had retired | The judge only compared times | Another version must have served, and no later id may get the job's own. Faults of engines and origins don't count, nor do herds | `tests/checks/test_job_excuses.py` |

Seven of those tests' cases fail with the old judge.
In four runs with eight lost fronts, the siblings had 54 requests open, and all ended in time. Of the lost fronts' 42, one did.

A request is still excused if no front had accepted it when the check looked.
