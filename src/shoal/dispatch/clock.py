"""The one clock on which leases are issued and judged."""

import time
from functools import partial

# It must count time spent suspended. Linux has a separate clock for that.
now = partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
