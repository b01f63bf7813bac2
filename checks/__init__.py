"""A black-box check of Shoal's promises. README.md lists them, and says how to run it."""
