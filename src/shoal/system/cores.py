"""Which cores this process may use."""

import contextlib
import math
import os
import sys
from pathlib import Path

from shoal.errors import BadInput
from shoal.system import cgroups


def core_numbers() -> list[int]:
    """Only Linux can confine a process to some of them, as `taskset` does, and tell it so."""
    return sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else list(range(os.cpu_count() or 1))


def usable_cores() -> int:
    """No more than a container's quota of CPU time can keep busy."""
    return math.ceil(min(len(core_numbers()), cgroups.most_cores()))


def check_pinnable(cores: list[int]) -> None:
    if missing := sorted(set(cores) - set(core_numbers())):
        raise BadInput(f"`pinned_cores` has {missing}, which this process may not use")


def pin_to(core: int) -> None:
    """A thread that moves between cores leaves its caches behind. Only Linux can keep it on one."""
    if sys.platform == "linux":
        os.sched_setaffinity(0, {core})


def unpin(like: int) -> None:
    """Lets each thread of this process use the cores that another may, but the one that it inherited.

    Its parent is pinned there, and Linux often wakes a process on its waker's core. See journal/the-hop.md.
    """
    if sys.platform == "linux":
        cores = _others_of(like)
        for thread in Path("/proc/self/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def unpin_thread(like: int) -> None:
    """The same, for the calling thread alone."""
    if sys.platform == "linux":
        os.sched_setaffinity(0, _others_of(like))


def _others_of(like: int) -> set[int]:
    allowed = os.sched_getaffinity(like)
    return allowed - os.sched_getaffinity(0) or allowed
