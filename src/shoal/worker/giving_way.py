"""A worker that lends a GPU rests while its owner needs that, which also frees the GPU's memory."""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import PurePath

import psutil

from shoal.worker.backend import Compute, Fallback
from shoal.worker.checked_gpu import CheckedGpu
from shoal.worker.gpu_load import Meter, find_meter, nvidia_meter

log = logging.getLogger(__name__)

LOOK_EVERY_S = 5.0
BUSY_SHARE = 0.25
BUSY_LOOKS = 2  # In a row, so that a window's animation is not enough.
CALM_S = 120.0  # It outlasts a game's loading screen.


def meter_for(compute: Compute) -> Meter | None:
    """Of the GPU on which it computes, if it has one."""
    if isinstance(compute, Fallback):
        from shoal.model.experts import cuda

        return nvidia_meter([cuda.pci_address()])
    return find_meter(*compute.model_ids) if isinstance(compute, CheckedGpu) else None


class GivingWay:
    def __init__(self, meter: Meter, monotonic: Callable[[], float] = time.monotonic) -> None:
        self._meter, self._monotonic = meter, monotonic
        self._busy_looks, self._rests_until, self._has_warned = 0, monotonic(), False

    @property
    def is_due(self) -> bool:
        return self._monotonic() < self._rests_until

    def look(self) -> None:
        try:
            is_busy = any(share >= BUSY_SHARE and _is_owners(pid) for pid, share in self._meter())
        except OSError as error:
            if not self._has_warned:
                log.warning("It can't tell when other programs need the GPU, so pause it for them: %s", error)
            is_busy, self._has_warned = False, True
        self._busy_looks = self._busy_looks + 1 if is_busy else 0
        if self._busy_looks >= BUSY_LOOKS or (is_busy and self.is_due):
            self._rests_until = self._monotonic() + CALM_S

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """A driver may hang, so nothing waits for the thread that asks it."""

        def keep_looking() -> None:
            while not ended.is_set():
                self.look()
                ended.wait(LOOK_EVERY_S)

        ended = threading.Event()
        threading.Thread(target=keep_looking, daemon=True).start()
        try:
            yield
        finally:
            ended.set()


def _is_owners(pid: int) -> bool:
    """Not another worker, nor a coordinator's trunk: their load follows this worker's own."""
    try:
        words = psutil.Process(pid).cmdline()
    except psutil.NoSuchProcess:  # In a container, the driver may name this very worker by the host's number.
        return False
    except psutil.AccessDenied:
        return True
    is_worker = "worker" in words and "shoal" in (PurePath(word).stem for word in words)
    is_part = any(flag == "-m" and name.startswith("shoal.") for flag, name in pairwise(words))
    return not (is_worker or is_part or pid == os.getpid())
