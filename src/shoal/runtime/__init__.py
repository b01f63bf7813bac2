"""Small tools for an event loop: timeouts, threads and rate limits."""
