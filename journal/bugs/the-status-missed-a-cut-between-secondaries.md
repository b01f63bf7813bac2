# The status allowed a stop that ended the store

**Found by.** an independent test of the operator's tools (model-run).

**How it showed.** The two secondaries were cut off from each other. `shoal store status` exited with 0, and after the primary's stop, writes got 503.

**Cause.** Only the primary was asked whom it reached.

**Fix.** Each gate reports the members that its own `mongod` does not hear. The status names such a cut, and exits with 1.

**Cost.** A cut shows only once MongoDB's heartbeats have timed out. Members of earlier releases report none.

**Tests.** `tests/store/test_repairs.py`.
