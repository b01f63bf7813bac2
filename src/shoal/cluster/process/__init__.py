"""What every role's process has around its own work. `role.py` puts these together."""
