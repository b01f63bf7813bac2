"""The limits of the container or the service that this process runs in, under cgroups v1 or v2."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

CGROUPS, OWN_CGROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
# Past `memory.high` a process is not killed, but crawls.
MEMORY_LIMITS = "memory.max", "memory.high", "memory.limit_in_bytes"


def most_memory_bytes() -> float:
    limits = [math.inf]
    for group in _groups("memory"):
        stat = _words(group / "memory.stat")
        # Under v1 this has the limits of groups above the container's own, which it can't see.
        inherited = dict(zip(stat[::2], stat[1::2], strict=False)).get("hierarchical_memory_limit", "")
        words = [inherited, *(word for name in MEMORY_LIMITS for word in _words(group / name))]
        limits += [int(word) for word in words if word.isdecimal()]
    return min(limits)


def most_cores() -> float:
    limits = [math.inf]
    for group in _groups("cpu"):
        v1 = _words(group / "cpu.cfs_quota_us") + _words(group / "cpu.cfs_period_us")
        match _words(group / "cpu.max") or v1:
            case quota, period if quota.isdecimal():
                limits.append(int(quota) / int(period))
    return min(limits)


def _groups(controller: str) -> Iterator[Path]:
    """Its own, and those above. In a container most are missing, since its own is mounted as the root."""
    with contextlib.suppress(OSError):
        for line in OWN_CGROUPS.read_text(errors="surrogateescape").splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                root, own = CGROUPS / controller if controllers else CGROUPS, Path(path.lstrip("/"))
                yield from (root / group for group in (own, *own.parents))


def _words(path: Path) -> list[str]:
    """Without a limit, a file is missing or says "max" or -1."""
    try:
        return path.read_text().split()
    except OSError:
        return []
