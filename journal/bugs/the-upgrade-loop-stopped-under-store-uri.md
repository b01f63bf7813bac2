# The upgrade loop stopped at its first host under `store_uri`

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The loop in the deployment guide upgraded one coordinator and left the others as they were.

**Cause.** It waits with `shoal store status`, which surveys `store_members` and exits 2 without them.

**Fix.** The guide says to leave that command out there. A coordinator's stop takes nothing from the operator's own store, and the loop's `/readyz` already waits until the store answers.

**Test and cost.** None: only the guide changed.
