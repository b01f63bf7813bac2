"""`shoal bench`: runs a scenario's parts, on one machine or on several, and merges their records."""
