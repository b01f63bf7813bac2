# A rolling upgrade refused every publish

**Found by** an independent test of the work that followed 0.3.0 (model-run), before any release had it.

**How it showed.** Beside a coordinator of 0.3.0, equal `slice_store` settings were called different.

**Cause.** That release does not say its setting, and the missing field read as "no slice store".

**Fix.** The field is None if it was not said, and such a coordinator is in no group. So a real difference goes unnoticed until it is upgraded.

**Test.** `test_a_coordinator_that_does_not_say_its_slice_store_differs_from_nobody` in `tests/steward/test_planner.py`.
