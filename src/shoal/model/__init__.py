"""Exact arithmetic, the forward pass, checkable experts and the model folder."""
