# Going back left two files that did harm

**Found by** a model-run tester, with `going_back_keeps_unrunnable_model`, and a model-run review.

**How it showed.** After going back, 0.3.1 tried to serve a model that only 0.4 can run, and no later publish could replace it. By reading, an operator who forgot to remove `<dir>/ended` had later bans lifted by the next upgrade.

**Cause.** The old release's restore takes the versions from `<dir>/state`, which the new one had written. And nothing told a stale log from a current one.

**Fix.** The state is now saved as `last-state`. An earlier release's `state` is read first, and goes with the first save.
A folder that has both files and no fence has been served by a release without a log since this one. Its `ended` moves to `replaced-ended`. Going back to 0.4.0 keeps the log, which that release uses.

**Tests.** `tests/upgrade/test_endings.py`.

**What remains.** A folder that went back from 0.4.0 has no such sign, so the manual keeps that step for it.
