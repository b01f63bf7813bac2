"""A JSON Schema, as both a grammar and the check of a value read it. Its work is counted in steps."""
