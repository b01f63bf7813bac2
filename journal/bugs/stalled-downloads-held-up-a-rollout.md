# Stalled downloads held up a rollout

**Found by** the author of the rule that stops a stalled rollout, and by an independent test of publishing (model-run).

**How it showed.** In two ways. A few devices that could not download stopped a full fleet's rollout for good.
And if the slice store had lost a slice of the serving version, a whole new version could not replace it, even while every chat failed.

**Cause.** A stalled grant was never taken back, and only stalled devices tried a slice again. So their own fault looked like the store's for ever. A lost slice with no holder drew in every device that could move.

**Fix.** One more device tries after 30 s, and then at intervals that double. A device that can't fetch what others could gets its old slice back, and is left out of that rollout.
During a rollout, all but one of the devices that wait for a lost old slice are freed, and `rollout_wait` names the file.

**Tests.** The last two in `tests/market/test_sparing.py`.

**Cost.** While a slice store sends wrong bytes, or its devices run an earlier release, each retest costs the serving version one spare holder. That is six in the first hour.

**Giving up a lost slice was undone,** so that half is open again (`tests/open/test_downloads.py`). An independent test of the fix
(model-run) showed that two devices which could not download made the market give up a healthy serving slice, while a version that
did not fit was waiting. Newcomers were refused it, and every chat failed. That takes less than a lost file does, so it was worse.
The fix also failed where only one device could stall. The rollout still names the lost file.

**Left to try.** Give a slice up only if its successor fits, and retest it on a device that has not stalled.

**Also open,** from the same test: an error page with status 200 passes for a first byte, and retests then cost further holders.
