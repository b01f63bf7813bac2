# The dashboard's header ignored other fleets

**Found by** a model-run tester of 0.4.0, in Chromium.

**Cause.** The header looked only at its own fleet's slices. A browser keeps keys for each address, and the links to other fleets carried none.

**Fix.** The header names the worst fleet's trouble. A link carries the keys of the links that this browser has opened. On loopback it does so only once the directory there has named this cluster, since through a tunnel another may answer.

**Cost.** Whoever copies such a link copies the keys. A browser with keys reads two directories for each link on loopback, at each refresh.

**Tests.** The last two in `tests/browser/test_dashboard.py`.
