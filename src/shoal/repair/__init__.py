"""Repairs a damaged store, and keeps every record that is sound. See journal/repairing-a-store.md."""
