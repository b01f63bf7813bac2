"""What devices compute, and how it is checked."""
