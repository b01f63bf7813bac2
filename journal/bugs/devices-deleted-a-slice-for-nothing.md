# Devices deleted a serving slice for one that never came

**Found by** the author of the first fix for a slice store that dies in a rollout, who left it open.

**How it showed.** The market needs 10 s to see a stall. Every device that it moved until then lost its serving slice until the store was back. In the market's tests that was half of the fleet.

**Cause.** A device made room before it asked for a byte, and its lease ended with its grant.

**Fix.** The worker and the join page ask for the new slice's first byte before they delete anything. A stalled device's grant ends with the serving slices that it still has, so dispatchers lease those again.
They are beyond its budget, so it deletes them as soon as the download goes on.

**Tests.** `test_no_slice_is_deleted_for_one_that_is_not_sent` and `test_a_rollout_that_never_gets_a_byte_leaves_the_fleet_serving`.

**Cost.** One more small request for each move.

A download that [breaks off midway](a-broken-download-cost-a-slice.md) was mended later.
