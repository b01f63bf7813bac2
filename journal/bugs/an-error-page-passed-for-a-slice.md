# An error page passed for the first byte of a slice

**Found by** an independent test of [the fix that asks for a byte first](devices-deleted-a-slice-for-nothing.md) (model-run).

**How it showed.** In a rollout, the slice store answered everything with an 11-byte page and status 200. The serving slice's holders fell from 12 to 1, and every chat failed.

**Cause.** Any byte counted. The market's retests then cost further holders, whatever the load.

**Fix.** The worker and the join page compare the stated length with the granted one. If a whole answer states none, 256 KB of it must come.
Once a stalled device has lost its old slice, a retest takes only a holder that the usual load can do without.

**Tests.** `test_no_slice_is_deleted_for_one_that_is_not_sent`, `test_a_tab_takes_no_error_page_for_the_beginning_of_a_slice`
and `test_retests_that_cost_their_slices_take_none_from_a_busy_fleet`.

**Cost.** If two devices break off midway by their own fault, a busy and full fleet's rollout waits until they leave or the load falls.

**Two gaps** were found later, by reading the fix (model-run). A page that came with status 206 and no `Content-Range` passed, in the worker too. Such an answer must now be the one byte that was asked for, or as long as no page is.
And a tab refused a right answer of no stated length if its first chunk was short. The same tests show both.
