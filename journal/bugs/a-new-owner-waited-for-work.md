# A new name or owner waited for work

Found by an independent test of the worker (model-run).

**How it showed.** A device that had earned, but now got no calls, could not be added to an owner.

**Cause.** A label was stored only with work, so that strangers leave nothing behind.

**Fix.** It is stored at once. Folding already drops the labels of devices that never earned. A batch takes 10,000 such labels, and
further ones wait for work as before.

**A wrong step.** The first form broke two older tests. A label that folding had dropped passed for stored when its device earned,
and a hello without labels gave an old label a new date.

**Test.** `test_an_idle_device_that_has_earned_can_get_an_owner` in `tests/ledger/test_labels.py`.
