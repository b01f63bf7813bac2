# Two waits for stalled devices never ended

**Found by** the author of the fixes for [stalled rollouts](stalled-downloads-held-up-a-rollout.md), as leads. Tests of the market confirmed both.

**How it showed.** In a small fleet whose serving version had lost a slice, a device that could not download was handed the two versions' gaps in turn, for ever. The others had room for the new version, and every chat failed.
That happened in 11 of 1,000 seeded fleets.
And if some devices broke off midway by their own fault, a busy and full fleet's rollout waited until they left.

**Cause.** Each new grant counted as supply, and each stall as news about the slice store, however often the same device had stalled. A resumed download also passed for progress.
In the second case, no retest might cost a holder that the load needed.

**Fix.** A device that is let off twice without progress counts for nothing, and its stalls turn the fleet no more. All 1,000 fleets now have the new version within 98 s.
A retest that may cost a needed holder comes after eight minutes, and then at intervals that double.

**Tests.** `test_devices_that_never_download_keep_no_others_from_replacing_a_lost_slice` and `test_devices_that_break_off_by_their_own_fault_only_delay_a_busy_fleets_rollout`.

**Cost.** While a slice store breaks off every download, a busy fleet of devices without storage loses up to three more holders in the first hour.
