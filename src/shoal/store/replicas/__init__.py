"""Runs MongoDB: each member's mongod, the gate before its start, and the replica set's repairs."""
