"""Computing a batch."""
