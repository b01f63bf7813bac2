"""Runs in which an operator follows the manual under a light load. Each step waits for a state."""
