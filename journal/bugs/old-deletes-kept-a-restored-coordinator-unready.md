# Old deletes kept a coordinator unready after a restore

**Found by** an independent test of the operator's tools (model-run), with `deletes_keep_restored_cluster_down`. No release has it.

**How it showed.** A coordinator had confirmed 12,000 deletes, all before the backup. After the restore it took 96 s to become ready, and the other took 11 s.

**Cause.** It repeats each noted delete before it joins, and did one scan for each. In MongoDB a scan costs a write.

**Fix.** One walk through the jobs' parts, which skips from note to note, finds the deletes that have content left. Heads are read 128 at a time. Only deletes that the restore has undone are repeated.
In one rerun on a shared machine, both coordinators were ready in 13 s.

**Test.** `test_deletes_that_the_backup_already_has_cost_no_scan_each` in `tests/store/test_endings.py`.

**Cost.** The time still grows with the number of notes, and each is a file. The manual now names that room.
