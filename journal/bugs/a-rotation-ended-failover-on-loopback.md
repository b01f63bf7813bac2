# A rotation ended failover on loopback

- **Found by:** an independent test of the pages (model-run). It came with [the fix for tunnels](failover-to-another-cluster.md), and was never released.
- **How it showed.** After `shoal rotate secret`, an open chat page and `shoal chat` took their cluster's other coordinators for another cluster's.
- **Cause.** The directory gave the name that welcomes have, and a rotation replaces that name.
- **Fix.** The directory's `cluster` is the cluster's first name, which lasts. `renamed` gives the present one, and devices compare only welcomes with it.
- **Tests:** those about a rotation in `tests/worker/test_tunnels.py` and `tests/browser/test_tunnels.py`.
- **Cost:** one more field in the directory.
