"""Five single-record calls over SQLite or MongoDB."""
