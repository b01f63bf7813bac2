# The black-box check called a true refusal false

**Found by** [the last checks of 0.3.0](../last-checks-of-0.3.0.md) (model-run), on seed 12214.

**How it showed.** A last retry got `slice_uncovered`, which broke `ends: true errors`. The check's own devices had left 2.5 s into that request.

**Cause.** The judge knew of droughts and of the last freeze, but not that the devices leave while clients may still be retrying.

**Fix.** Each recorder of devices notes when they leave. From the last such time on, holders are missing as in a drought. That excuses no other kind of error, and none that came earlier.
The doctor that forges a needless error put it after the run's end, so it now moves the departure beyond it.

**Test.** `test_a_slice_may_be_missing_once_the_last_devices_have_left`. Its first case failed without the fix. The record of that seed is gone, so it was not judged again.
On a new record of 45 s, seed 13901, the judge found no broken promise, and noticed all seven forged errors.

**Cost.** None.
