"""Which holder gets which work, and when."""
