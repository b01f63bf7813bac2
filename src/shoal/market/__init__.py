"""Decides which device holds which slice. Only `service` does I/O; the rest takes time as an argument."""
