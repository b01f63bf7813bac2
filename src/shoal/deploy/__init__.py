"""Sets coordinators up: the operator's folder of settings and secrets, or a cluster on this machine."""
