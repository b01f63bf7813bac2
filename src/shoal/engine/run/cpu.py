"""Runs a narrow trunk's batches one at a time in a thread, so that the event loop stays free."""

import asyncio
import math
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from shoal.engine.rules import HUNG_FACTOR, HUNG_S
from shoal.engine.run.arenas import ADDRESS_SHARE, arena_in_file, fitting_size
from shoal.engine.run.batch import Batch, compute
from shoal.model.format import Model
from shoal.model.trunk.arena import Arena
from shoal.model.trunk.backend import on_cpu
from shoal.model.trunk.client import TrunkClient
from shoal.model.trunk.forward import Trunk
from shoal.system.limits import address_room_bytes, most_file_bytes


def open_own(model: Model, threads: int, kv_bytes: int) -> TrunkClient:
    """Linux counts a file's memory only as it is used, even where it refuses to overcommit."""
    shape, backend = model.manifest.architecture, on_cpu(Trunk(model, threads), threads)
    size = fitting_size(shape, kv_bytes, ADDRESS_SHARE * address_room_bytes())
    if sys.platform != "linux" or Arena.size_bytes(shape, *size) > most_file_bytes():
        arena = Arena(shape, size.pages, slots=size.slots)
        return TrunkClient(shape, arena, backend=backend, kv_bytes=kv_bytes)
    with arena_in_file(shape, size) as (arena, _):
        return TrunkClient(shape, arena, backend=backend, kv_bytes=kv_bytes)


class CpuRunner:
    def __init__(self, name: str, on_done: Callable[[Batch], None], on_crash: Callable[[Exception], None]):
        """Both are called on the event loop."""
        self.is_free = True
        self._on_done, self._on_crash = on_done, on_crash
        self._timeout_s = 0.0  # What is left of it for the batch in the thread.
        self._thread = ThreadPoolExecutor(1, name)
        self._loop = asyncio.get_running_loop()

    def run(self, batch: Batch) -> None:
        self.is_free = False
        self._timeout_s = HUNG_S + HUNG_FACTOR * (batch.expected_s if math.isfinite(batch.expected_s) else 0)
        self._thread.submit(self._run_in_thread, batch)

    def tick(self, period_s: float) -> None:
        """Ticks are counted, not timed, so a process that was paused does not take its batch for hung."""
        self._timeout_s -= period_s
        if not self.is_free and self._timeout_s < 0:
            self._on_crash(TimeoutError("a batch has hung"))

    def _run_in_thread(self, batch: Batch) -> None:
        try:
            compute(batch)
            self._loop.call_soon_threadsafe(self._finish, batch)
        except Exception as error:
            self._loop.call_soon_threadsafe(self._on_crash, error)

    def _finish(self, batch: Batch) -> None:
        self.is_free = True
        try:
            self._on_done(batch)
        except Exception as error:
            self._on_crash(error)
