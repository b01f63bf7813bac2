"""Brings a store that an earlier release left to this release's format."""
