# Devices that never computed held a slice's place

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** Four devices said by turns that they had a slice and that they were loading it. No honest device was given it in 140 s, and nobody was distrusted.

**Cause.** The time limits belonged to a grant or a download, and began again with each. A redial, a goodbye or another budget did the same. A network's only member also took its strike with it when it left.

**Fix.** Each device has one clock, which only a proof, further bytes, or the market's own change of plan restarts. A newcomer that says goodbye with a grant is a strike, and strikes are charged before a network is forgotten.

**Test.** `tests/market/test_failures.py`, in four ways of starting again.

**Cost.** An honest device that loses a half-done download counts as no supply from 30 s later until it has caught up, so its slice may be fetched twice.
