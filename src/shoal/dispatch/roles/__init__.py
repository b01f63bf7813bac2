"""A busy cell is split by role: its primary keeps replies' sums, and its standby takes proofs and prompts.

Both already have every device. Each fences, checks and credits only its own calls, so either can do all again
at any moment. journal/several-cores-a-layer.md has the figures.
"""
