"""Keeps the worker out of its owner's way: a low priority, and a share of the CPU."""

import contextlib
import sys
import time

import psutil

from shoal.model.experts.expert import Compute, Slice

NICENESS = 10  # journal/resting.md compares it with the lowest.
BURST_S = 0.5  # An idle worker saves up its share of this long.
SHORT_WAIT_S = 0.05


def lower_priority() -> None:
    """For good: only root may raise it again."""
    own = psutil.Process()
    if sys.platform == "win32":
        own.nice(psutil.BELOW_NORMAL_PRIORITY_CLASS)
        return
    # On Linux each thread has its own, and NumPy has started some.
    for number in [thread.id for thread in own.threads()] if sys.platform == "linux" else [own.pid]:
        with contextlib.suppress(psutil.Error):  # It has ended, or a sandbox forbids this.
            thread = psutil.Process(number)
            thread.nice(max(thread.nice(), NICENESS))


class Paced:
    """Before each call, it sleeps until the whole process is back within its share of the CPU.

    Dispatchers then see a slower device, and give it less. Rests of seconds would look like a lost one.
    """

    def __init__(self, compute: Compute, cores: float) -> None:
        self._compute, self._cores = compute, cores
        self._due_at, self._used_s = 0.0, time.process_time()
        self._last_call_s = 0.0  # Of CPU.

    def __call__(self, slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        now, used_s = time.monotonic(), time.process_time()
        due_at = max(self._due_at + (used_s - self._used_s) / self._cores, now - BURST_S)
        # No call pays in full for work of another kind, such as hashing a new slice.
        latest_at = now + SHORT_WAIT_S + self._last_call_s / self._cores
        self._due_at, self._used_s = min(due_at, latest_at), used_s
        if self._due_at > now:
            time.sleep(self._due_at - now)
        before_s = time.process_time()
        try:
            return self._compute(slices, work)
        finally:
            self._last_call_s = time.process_time() - before_s
