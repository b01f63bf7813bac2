# Busy holders were flooded, and a slow one set its own standard

**Found by** an independent test of dispatch (model-run), with `busy_workers_flooded_with_hedges` and `late_sums_hold_up_prompts`.

**How it showed.** Two workers whose owners started other work computed 290 to 730 pieces for a chat of 160, which then got 503 "No device holds the slice". And one holder of 101, whose sums slowed by degrees to 12 s, held up every prompt.

**Causes.** A pong put a stopped device back to work, though a worker pongs while it computes, so it was given the rows that it owed. A slice was called missing whenever no holder was serving. The only absolute test of speed left out the time of a sum.

**Fix.** A device stays stopped until it answers its overdue call or a later one. It gets probes at intervals that double: these queue behind a call that is being computed, and overtake one that was dropped. Each such wait counts as a miss.
A slice is not named for 10 s after a sign of work from a holder since the job came. A device is doubted if one sum takes longer than the patience.

**A failed try.** We first resumed a device after 2 s, and then after twice as long each time. Two holders still did 360 pieces for 80, against 1,320 before, and nine tests of shirkers failed.

**Costs.** A device that really drops a call rests for the patience and up to a round more, in place of a round trip. Probes are unpaid. A slow holder can still hold a prompt for about the patience. Throughput was not measured with this change.

**Tests.** `tests/dispatch/test_busy_holders.py`.
`test_a_layer_that_only_shirkers_hold_is_not_covered` had asked that a slice be called missing while three holders answered 3 s late. That is the false 503, so it now asks for this only of holders that never answer.
