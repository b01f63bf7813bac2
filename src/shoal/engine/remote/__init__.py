"""The experts, which are elsewhere."""
