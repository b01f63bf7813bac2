"""Which requests a front takes, and in what order."""
