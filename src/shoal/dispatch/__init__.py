"""Sends a layer's rows to holders, then fences, checks and credits their results."""
