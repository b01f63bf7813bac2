"""Decides which device holds which slice."""
