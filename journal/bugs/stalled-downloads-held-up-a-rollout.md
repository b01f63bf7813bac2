# Stalled downloads held up a rollout

**Found by** the author of the rule that stops a stalled rollout, and by an independent test of publishing (model-run).

**How it showed.** In two ways. A few devices that could not download stopped a full fleet's rollout for good.
And if the slice store had lost a slice of the serving version, a whole new version could not replace it, even while every chat failed.

**Cause.** A stalled grant was never taken back, and only stalled devices tried a slice again. So their own fault looked like the store's for ever. A lost slice with no holder drew in every device that could move.

**Fix.** One more device tries after 30 s, and then at intervals that double. A device that can't fetch what others could gets its old slice back, and is left out of that rollout until it can't end without it.
During a rollout, a device that stalls on an old slice is let off such downloads for 30 s, and `rollout_wait` names the file. If no spare device is left to try it, and the new version fits, the fleet changes to that.

**Tests.** The second half of `tests/market/test_sparing.py`.

**Cost.** While a slice store sends wrong bytes, or its devices run an earlier release, each retest costs the serving version one spare holder. That is six in the first hour.
If a lost file comes back during a rollout, a small fleet may fetch it up to 30 s later, or go on to the new version instead.

**A first try was undone.** It gave a lost slice up, for all devices, once two had stalled on it. An independent test (model-run) showed that two devices
which could not download then kept a healthy serving slice from newcomers, and every chat failed. It also failed where only one device could stall.
So the market now judges the device, and refuses the slice to nobody else.

**The second try had two bugs,** which a seeded test of random failures found (`tests/market/test_random_fleets.py`). A fleet with room for just one version changed its aim every second, on the strength of old stalls.
And a device that had turned to a new version with a lost file never came back. So the rule now holds both ways, and each change of aim takes a new stall.
An independent test (model-run) found a third: last holders deleted their slices for a plan that needed the very device which could not download. Now that device must get a byte first.
