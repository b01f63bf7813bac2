"""What is kept under a request id, so that a retry gets the same answer."""
