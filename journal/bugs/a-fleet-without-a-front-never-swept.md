# A fleet without a front never swept the store

**Found by** a model-run tester, with real processes.

**How it showed.** The fleets were `eu` and `us`, and the store's small third member was left in `main`. No sweep ever ran. By reading, no answer, job or file would have been deleted, and uploads would have ended in 413.

**Cause.** The first fleet that is not away does the chores. A steward keeps its fleet live, but only fronts sweep. A job's keeper was chosen in the same way, though there a lack of devices mostly hid it.

**Fix.** For both, a fleet whose card lists no front comes last.

**Test.** `tests/front/fleets/test_no_front.py`.
