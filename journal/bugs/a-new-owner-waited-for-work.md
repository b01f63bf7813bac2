# A new name or owner waited for work

Found by an independent test of the worker (model-run).

**How it showed.** A device that had earned, but now got no calls, could not be added to an owner.

**Cause.** A label was stored only with work, so that strangers leave nothing behind.

**Fix.** It is stored at once. Folding already drops the labels of devices that never earned. A batch takes 10,000 such labels, and
further ones wait for work as before.

**A wrong step.** The first form broke two older tests. A label that folding had dropped passed for stored when its device earned,
and a hello without labels gave an old label a new date.

**The fix caused a bug,** which an independent test of it found (model-run). A large batch is written in parts, and no part took an idle device's label.
With over 512 KiB of those, a commit did not end while credit kept coming, so nothing was confirmed. Parts now take them too, as `test_many_idle_labels_let_a_commit_end_while_credit_keeps_coming` shows.

**Test.** `test_an_idle_device_that_has_earned_can_get_an_owner` in `tests/ledger/test_labels.py`.
