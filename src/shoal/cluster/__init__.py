"""Settings, membership, supervision, the origin and publishing."""
