# A drill and a real restore can't always be told apart

Found by independent tests of the store and its fixes (model-run). Two cases are open, with their tests in `tests/open/test_restores.py`.
Both are a coordinator that has served a restored store, and then meets the store from before the restore.

| The coordinator | Shoal takes it for | It is wrong if |
| --- | --- | --- |
| Has served the old store too, or has shared the restored one with one that has | A real restore, and stops all | It was a drill in a live coordinator's own folder |
| Knows the old store from the backup alone | A drill, and refuses only for itself | It was a real restore, which no old coordinator has served |

**Fix.** In part. A coordinator that joined a restored cluster now warns the others, since its mark has the beats of an old one:
`test_a_coordinator_that_joined_a_restored_cluster_warns_others_of_the_store_from_before`.

**Why no more.** Each open test has a twin in `tests/store/test_mark.py` that makes the same calls on the same stores and folders, and rightly
demands the opposite: `test_a_store_from_before_a_restore_is_refused_also_by_a_coordinator_that_missed_it` for the first row, and
`test_a_folder_from_a_restore_drill_stops_no_other_coordinator[b-b]` for the second. Only the operator's intent differs, so no rule can pass both.

**Cost.** A drill in which any coordinator has a live one's name now counts as real in all of its folders.
