"""Requests, tokens, sampling and replies."""
