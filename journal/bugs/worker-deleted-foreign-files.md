# A worker deleted its owner's files

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** With `slices` as a link to a folder that had other files, `holiday.mkv.part` and `brain-scan-017.slice` were deleted. A file named `lock` was emptied.

**Cause.** The shelf chose files by their ending alone.

**Fix.** It touches only files whose name is a hash with one of its two endings. A `lock` that has contents is refused.

**Tests.** `test_its_owners_files_are_left_alone` in `tests/worker/test_shelf.py`, and `test_its_owners_file_named_lock_is_not_emptied` in `tests/worker/test_command.py`.

**Cost.** None.
