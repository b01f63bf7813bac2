# The survivor of a forced start never stopped for the next start

**Found by** an independent test of the operator's tools (model-run), with `forced_survivor_never_stops_again`.

**How it showed.** The store was forced to start on one member, and the others caught up. When they then restarted, the store stayed down until the survivor restarted too. With two members, the manual's own last step did that. A second `force-start` failed.

**Cause.** A leader does not stop while its plan stands, so that its followers can start. A plan stands until a member that it counted stops, and this one had counted only the survivor.

**Fix.** A plan spares its leader no longer once more members vote than it counted.

**Test.** `test_the_survivor_of_a_forced_start_stops_for_the_next_start` in `tests/store/test_gate.py`.

**Cost.** None.
