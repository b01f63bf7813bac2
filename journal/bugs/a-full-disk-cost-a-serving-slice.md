# A full disk cost a worker its serving slice

**Found by** an independent test of [the fix for broken downloads](a-broken-download-cost-a-slice.md) (model-run). 0.3.0 has the bug too.

**How it showed.** Their owners' files had brought some workers' disks under the reserve. At a publish, each deleted a serving slice, stored no byte of the new one, and could not fetch the old one back.

**Cause.** A worker answered a full disk by deleting slices that it was no longer assigned, without asking whether that would be enough.

**Fix.** It deletes nothing unless the new slice would then fit. A slice whose file is gone already stays in memory.

**Tests.** `test_no_slice_goes_for_one_that_the_disk_would_still_have_no_room_for` and `test_a_disk_that_fills_during_a_download_costs_no_slice_in_memory`.
