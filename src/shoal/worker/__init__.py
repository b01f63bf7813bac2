"""The volunteer: it holds slices, answers calls and claims its credit."""
