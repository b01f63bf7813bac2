# The bench's way to the devices read below zero

**Found by** [the measurement of what 0.2.1's fixes cost](../cost-of-0.2.1.md) (model-run).

**How it showed.** In `scenarios/fifth.toml`, `to_devices` was about 0.9 ms too short, and just below zero. That time went into `layer_devices_ms`.

**Cause.** The counter of calls' seconds summed the times that a dispatcher learns from, which now leave out its own lag. The bench then took a tick off again.

**Fix.** The counter runs from the tick that sends a call to the one that takes its result, as it did in 0.2.0. In one pair of runs of `smoke.toml` with 150 sessions, and no outage or slow calls,
the figure went from 0.32 to 0.78 ms. `fifth.toml` was not run again.

**Test.** `test_the_counted_time_of_calls_includes_the_dispatchers_own_lag`. Calls that took 48 ms there were counted as 36.

**Cost.** A field in each call, and two additions for each result.

## The rest of it

**How it showed.** `smoke.toml` itself still read -1.02 ms. Without its outage it read -0.77, but 0.68 and 0.76 on two other seeds, 0.52 over 90 s, and 0.59 without slow calls.

**Cause.** The two means were not over the same calls: the dispatchers' counters are read now and then, and shared out evenly at the ends of the timed part. There a few calls of a second outweigh the way.

**A failed try.** 0.3.0 stopped the figure at 0, which only hid the error.

**Fix.** Both sides now count the whole run, and the metrics are read until the devices have answered their last calls. A figure that is still negative is reported as null.
On seeds 5, 6 and 7 of `smoke.toml`, on three cores, it was 0, 0 and 0.19 ms before, and is now 0.27, 0.22 and 0.22 ms. The way to the dispatchers is 0.14 to 0.17 ms in those runs.

**Test.** `test_slow_calls_change_no_way_to_the_devices_whenever_they_come` wants the exact time. It replaces the expected failure, which wanted any time above 0 from totals of the timed part.

**Cost.** This one figure includes the ramp, where the load is lower, so in a crowded run it may read a little short. A bench lasts until at least 5 s after its timed part.

## The warm-up's ticks

**How it showed.** In three of three runs in parts at toy width, the way to the devices was null, and with it `layer_devices_ms`. Both sides had counted the same calls, to within one.

**Cause.** The tick that is taken off was a mean over all frames since the start. It was 5 to 14 ms, against 0.5 to 1.3 in the timed part, so some frames of the warm-up had waited long.

**Fix.** That tick counts from the ramp on. The test is `test_frames_that_waited_in_the_warm_up_change_no_way_to_the_devices`.
