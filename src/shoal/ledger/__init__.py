"""Credits each piece of work exactly once."""
