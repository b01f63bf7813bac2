"""Lending without a terminal: a small window, and a keeper that runs the worker in the background."""
