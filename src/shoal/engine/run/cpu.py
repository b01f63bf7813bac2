"""Runs batches one at a time: in a thread, so that the event loop stays free, unless they are tiny."""

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from time import perf_counter

from shoal.engine.run.batch import Results, TrunkWork, compute

HUNG_S, HUNG_FACTOR = 120.0, 100

OnDone = Callable[[Results, float], None]  # And how long it took.


class CpuRunner:
    def __init__(self, name: str, inline_s: float, on_crash: Callable[[BaseException], None]) -> None:
        self.is_free = True
        self._inline_s, self._on_crash = inline_s, on_crash
        self._patience_s = 0.0  # What is left of it for the batch in the thread.
        self._thread = ThreadPoolExecutor(1, name)
        self._loop = asyncio.get_running_loop()

    def run(self, work: TrunkWork, expected_s: float, on_done: OnDone) -> None:
        """Calls back on the event loop."""
        if expected_s < self._inline_s:
            on_done(*_timed(work))
        else:
            self.is_free = False
            self._patience_s = HUNG_S + HUNG_FACTOR * (expected_s if math.isfinite(expected_s) else 0)
            self._thread.submit(self._run_in_thread, work, on_done)

    def tick(self, period_s: float) -> None:
        """Ticks are counted, not timed, so a process that was paused does not take its batch for hung."""
        self._patience_s -= period_s
        if not self.is_free and self._patience_s < 0:
            self._on_crash(TimeoutError("a batch has hung"))

    def _run_in_thread(self, work: TrunkWork, on_done: OnDone) -> None:
        try:
            self._loop.call_soon_threadsafe(self._finish, on_done, *_timed(work))
        except Exception as error:
            self._loop.call_soon_threadsafe(self._on_crash, error)

    def _finish(self, on_done: OnDone, results: Results, took_s: float) -> None:
        self.is_free = True
        try:
            on_done(results, took_s)
        except Exception as error:
            self._on_crash(error)


def _timed(work: TrunkWork) -> tuple[Results, float]:
    began = perf_counter()
    results = compute(work)
    return results, perf_counter() - began
