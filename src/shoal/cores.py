"""How many cores this process may use."""

import os
import sys


def usable_cores() -> int:
    """Only Linux can confine a process to some of them, as `taskset` does, and tell it so."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
