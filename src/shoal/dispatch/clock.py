"""The one clock on which leases are issued and judged."""

import time
from functools import partial

# It must count time spent suspended. Linux has a separate clock for that.
now = partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


def earlier(first: float, second: float) -> float:
    """For the path of every turn: before Python 3.13, `min` takes several times as long."""
    return first if first < second else second
