"""Who may ask, and how much: keys, limits, use and credit."""
