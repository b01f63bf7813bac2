# A publish replaced another fleet's model

**Found by** three model-run testers' scripts, in 0.4.0.

**How it showed.** With one nginx before two fleets, `publish --fleet b` replaced the model of `main`, and exited 0. So it did with no proxy, just after a coordinator had moved from `b` to `main`. A publish to a trial with `--fleet` changed the live fleet.

**Cause.** The command only picked a URL for the fleet. A new publisher then believed whichever status came from there, both about the fleet and about being a trial. No origin knew what was meant.

**Fix.** The command fixes the fleet and `--trial` once. The publisher passes over statuses of other fleets, and follows their lists to its own. Each PUT names the fleet, and an origin of another refuses it. Without `--trial`, a trial is refused.

**Test.** All of `tests/origin/test_fleets.py`.

**Cost and what is left.** Publishing to a trial needs `--trial`. An origin takes a PUT that names no fleet, so the command of 0.4.0 still has this bug.
