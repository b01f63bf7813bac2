# A trial stranded devices that restarted beside it

**Found by.** an independent test of the store (model-run), of code that was never released.

**How it showed.** A worker had been given one URL, where a trial now ran. After a restart it asked only there, and the live cluster answered 503.

**Cause.** A worker turned to the fronts of its last run only if its URL gave no answer, and a trial answers. The trial's directory also named its own fronts, which tabs and older workers took in place of the live ones.

**Fix.** A trial's answer counts as none. Its directory names no fronts, even before it has a dispatcher, and the pages keep theirs when they get none.

**Cost.** The chat page does not fail over within a trial.

**Tests.** `tests/store/test_trial_devices.py`.
