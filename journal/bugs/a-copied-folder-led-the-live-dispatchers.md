# A copy of a coordinator's folder led the live dispatchers

Found by an independent test of the operator's tools (model-run).

**How it showed.** A copy of a coordinator's whole folder was started where it reached the original. Its market took the live
dispatchers, and new devices got no slices.

**Cause.** The copy's store has the original's heartbeat and map, and its first election raises the epoch. A clone's settings name the original's host too.

**Fix.** With SQLite, nobody else can beat in the store, so the leader ignores other heartbeats. Its market and its stand-in dial only its own dispatchers, on its own machine.

**Tests.** The copy and the lone coordinator in `tests/steward/test_planner.py`.

**Cost.** None. A copy of a member's folder that is forced to start beside the live members is not covered: `force-start` says to make sure that those are off.
