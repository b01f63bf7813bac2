"""The HTTP API: admission, request ids, deadlines and the web pages."""
