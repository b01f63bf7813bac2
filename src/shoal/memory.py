"""How much memory this process may use."""

import contextlib
from pathlib import Path

import psutil

CGROUPS, OWN_CGROUP = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")


def usable_memory_bytes() -> int:
    """The machine's, or the least limit of the container or the service that it runs in."""
    limits = [psutil.virtual_memory().total]
    with contextlib.suppress(OSError):
        own = Path(OWN_CGROUP.read_text().rpartition("::")[2].strip().lstrip("/"))
        for group in (own, *own.parents):
            with contextlib.suppress(OSError, ValueError):  # Without a limit it is missing, or says "max".
                limits.append(int((CGROUPS / group / "memory.max").read_text()))
    return min(limits)
