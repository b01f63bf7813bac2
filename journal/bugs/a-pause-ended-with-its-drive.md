# A pause ended when its drive went away

**Found by** a model-run tester of 0.4.0.

**How it showed.** A paused worker lent again, and built a second folder of slices on the disk under the mount point.

**Cause.** Any error in reading the pause's file meant that there was no pause.

**Fix.** That holds only if the identity is in the folder, before and after the look. Otherwise the worker rests and says why, whether it was paused or not. Keeping the last known pause would have left the second folder to every worker that was not paused.

**Cost and what is left.** A worker whose identity is deleted rests too. Its count of traffic and its unsettled receipts may still be written under the mount point, and so may a slice that a claim needs.

**Test.** `test_a_worker_rests_while_its_drive_is_away_and_its_pause_outlasts_that`.

A model-run tester then plugged a drive in again. The worker's lock had gone with the old file system, so `status` saw no worker, and a second could start. The worker now takes the lock again.
