# A tunnelled tab never tried its relay

- **Found by:** an independent test of the pages (model-run).
- **How it showed.** `/join` was opened through a tunnel, and a local cluster had the remote one's ports. The tab [left that cluster](failover-to-another-cluster.md), but stayed at "Connecting".
- **Cause.** The other cluster's open port counted as having reached the dispatcher, so no relay was tried.
- **Fix.** After another cluster's welcome, the tab tries the relays, and does not leave them for that port.
- **Test:** `test_a_tab_that_meets_another_cluster_tries_its_own_pages_relay`.
- **Cost:** such a connection stays relayed until it ends.
