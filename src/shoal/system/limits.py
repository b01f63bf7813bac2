"""The limits that a coordinator's process runs under."""

import contextlib
import math
import resource
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

OOM_SCORE = Path("/proc/self/oom_score_adj")


def address_room_bytes() -> float:
    """What `ulimit -v` and `ulimit -d` still let it map. Only Linux enforces them."""
    if sys.platform != "linux":
        return math.inf
    used = psutil.Process().memory_info()
    return min(_limit(resource.RLIMIT_AS) - int(used.vms), _limit(resource.RLIMIT_DATA) - int(used.data))


def most_file_bytes() -> float:
    return _limit(resource.RLIMIT_FSIZE)


@contextlib.contextmanager
def first_to_be_killed() -> Iterator[None]:
    """Meanwhile Linux chooses this process if memory runs out."""
    with contextlib.ExitStack() as undo:
        with contextlib.suppress(OSError):
            before = OOM_SCORE.read_text()
            OOM_SCORE.write_text("1000")
            undo.callback(OOM_SCORE.write_text, before)
        yield


def _limit(kind: int) -> float:
    soft, _ = resource.getrlimit(kind)
    return math.inf if soft == resource.RLIM_INFINITY else soft
