# Deleted results took their room again after a restore

**Found by** a model-run tester, with `restore_keeps_deleted_results`.

**How it showed.** 82 MiB of deleted output were hidden, but uploads got 413 and no call could free them.

**Cause.** A steward can't open a batch's sealed head, so repeating that delete only adds a mark. Nothing writes an ended batch again.

**Fix.** When a front counts the room and meets such a mark, it deletes the parts, and then writes the head anew.

**Test.** `test_a_deleted_result_takes_no_room_after_a_restore` in `tests/front/jobs/test_endings.py`.
