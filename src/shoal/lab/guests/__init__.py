"""Roles that a scenario runs inside its coordinators, which may be another release's (bench/release.py).

So each is one file, and imports nothing from the lab, and only what the compared releases all have.
"""
