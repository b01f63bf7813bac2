# Two cuts move no lead (open)

**Found by** reading [the fix that moves the lead](a-cut-off-leader-kept-the-lead.md) (model-run). Neither was shown on real programs.

**How it shows.** A leader that reaches the store keeps the lead if it is one of two, or if only the ports of the others' dispatchers are cut. Those dispatchers then get no grants.

**Cause.** The lead goes by the links between stewards, and a link that fails either way counts against both ends. So two always tie, and a dispatcher's port does not count.

**Why it is open.** No fix was tried. Only the leader dials dispatchers, so nobody knows whether another would reach more. And two that are cut from each other look alike, unless one knows
whom the devices reach. A leader that left on a guess would send the lead round, [as the last such rule did](the-lead-moved-for-the-worse.md).

**Test.** `tests/open/test_cut_off_leaders.py`, expected to fail.
