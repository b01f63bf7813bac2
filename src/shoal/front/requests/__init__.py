"""A request's way, from its body to its last token."""
