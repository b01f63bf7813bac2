# The bench's way to the devices read below zero (partly open)

**Found by** [the measurement of what 0.2.1's fixes cost](../cost-of-0.2.1.md) (model-run).

**How it showed.** In `scenarios/fifth.toml`, `to_devices` was about 0.9 ms too short, and just below zero. That time went into `layer_devices_ms`.

**Cause.** The counter of calls' seconds summed the times that a dispatcher learns from, which now leave out its own lag. The bench then took a tick off again.

**Fix.** The counter runs from the tick that sends a call to the one that takes its result, as it did in 0.2.0. In one pair of runs of `smoke.toml` with 150 sessions, and no outage or slow calls,
the figure went from 0.32 to 0.78 ms. `fifth.toml` was not run again.

**Test.** `test_the_counted_time_of_calls_includes_the_dispatchers_own_lag`. Calls that took 48 ms there were counted as 36.

**Cost.** A field in each call, and two additions for each result.

**What is left.** `smoke.toml` itself still read -1.02 ms. Without its outage it read -0.77, but 0.68 and 0.76 on two other seeds, 0.52 over 90 s, and 0.59 without slow calls.
The likely cause is that the two means are not over the same calls: the dispatchers' counters are read now and then, and shared out evenly at the ends of the timed part. There a few calls of a second outweigh the way.
The figure now stops at 0, which is always nearer the truth, and `layer_devices_ms` no longer gets the excess. That bounds the error on one side only.
To remove it, both sides would have to count the same calls. Leaving out calls of over a second, on both, should cut it to a third (derived). Neither was tried.
