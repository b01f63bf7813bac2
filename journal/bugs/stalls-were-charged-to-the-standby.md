# A primary's stalls were charged to its standby

**Found by** a model-run tester (`stalls_are_charged_to_standby`). It came with [routes by time](../routes-by-time.md), so no release had it.

**How it showed.** A coordinator that was stopped for 0.6 s in every 0.8 kept getting work. The cluster did 13,400 to 18,900 bundles in a spell, where 0.4.0 did 19,400 to 25,800.

**Cause.** A bundle's whole time went to the dispatcher that answered it. What stood at the quiet primary was sent on to the standby, which so got all the slow samples. The primary kept the quick ones from between its stalls, and won the layer back each time that it woke.

**Fix.** A bundle that two dispatchers have counts against the first.

**Test.** `test_a_starved_primarys_long_stalls_are_not_charged_to_its_standby`. Before, the primary answered 312 bundles to its standby's 629. Now it is under one in 50. The tester's script needs quiet cores, and was not run again.

**Cost.** One comparison for each bundle.
