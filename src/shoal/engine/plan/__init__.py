"""What to compute next, and what to make of the results."""
