"""A coordinator's processes: the supervisor, and what every role has around its own work (`role.py`)."""
