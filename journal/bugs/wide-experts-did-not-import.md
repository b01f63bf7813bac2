# Wide experts within the limit did not import

Found by a model-run tester of 0.4.0.

**How it showed.** A checkpoint with 8 chosen experts of width 8,192 failed with "the work is too large for one call".

**Cause.** The calibration, like the reference, gave all of a step's rows to one call.

**Fix.** `run_experts` cuts them into calls that fit. Rows are independent, so no bit changes.

**Tests.** `test_wide_steps.py`.
