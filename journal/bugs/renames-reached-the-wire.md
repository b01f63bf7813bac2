# Renames reached the wire and the metrics

An independent test of upgrades (model-run) ran 0.3.0 beside the work that followed it. A round of plainer names in the source had also renamed things that others read.

- `renewal.replaceable`, of the workers' protocol, had become `unneeded`. Workers of 0.3.0 never said that they were not needed.
- `shoal_door_wait_seconds`, `shoal_stride_seconds` and `shoal_stride_lateness` were gone.

The tester also read that two fields between fronts and engines had new names. That does no harm, since those messages are arrays.

The test of formats did not object, because 0.3.0's digests had been recorded again with the change. They are back as released, and this release is 0.3.1.

All have their released names again, and a renewal has both fields. `tests/upgrade/test_released_names.py` failed before.
A new worker under a dispatcher of 0.3.0 still never says that it is not needed, which lasts only if workers are upgraded first.
