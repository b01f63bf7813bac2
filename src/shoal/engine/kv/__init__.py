"""The keys and values that attention remembers."""
