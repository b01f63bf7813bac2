# A refused key wiped an unfinished import

**Found by** an independent test of imports (model-run). Resuming an upload with a key that got 403 deleted every finished layer.

**Cause.** A 403 counts as a missing slice, and all files after the first incomplete layer were swept.

**Fix.** Whole files that a later layer's record names are kept.

**Test.** `tests/model/test_import_runs.py`.
