"""Plays scenarios against a real cluster, and audits the promises."""
