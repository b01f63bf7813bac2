"""What a front reports: the status, metrics and probes."""
