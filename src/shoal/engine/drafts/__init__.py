"""Drafters for speculative decoding: they guess a chat's next tokens from its own text alone."""
