"""The steward: a coordinator's member of the cluster, and the leader when it is elected."""
