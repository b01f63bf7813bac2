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

## All the rules

These are the rules of 0.3.1, after this fix and those that followed it.

A full device keeps its old slice in memory while it downloads the next in place of that one's file. If the download stands still for 10 s, it serves the old slice again while it goes on trying.
Some devices have each slice only once: a worker with `--memory-only` or large slices on a GPU, and a tab without storage. They delete it when the first byte of the next has come, from a file of the right size.
Once two devices have stalled on a new slice, no other gives up a serving slice for it. The fault may be their own, so one more device tries after 30 s, and then at intervals that double.
If stalls have cost devices their old slices, a holder that the load needs is risked only after eight minutes, and those intervals double too.
A device that can't fetch a new slice that others could is left out of the rollout, until that can't end without it.

A slice that the store has lost does not hold up the version that replaces it. A device that stalls on it is let off the old version's downloads for 30 s, and may take new slices.
Any other device may still try the lost one. If chats fail and the new version's downloads stall too, devices are let off those in turn.
One that is let off twice without any progress goes on trying, but the market plans without it.
