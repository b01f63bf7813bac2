"""How much memory this process may use."""

import psutil

from shoal.system import cgroups


def usable_memory_bytes() -> int:
    """The machine's, or the least limit of the container or the service that it runs in."""
    return int(min(psutil.virtual_memory().total, cgroups.most_memory_bytes()))
