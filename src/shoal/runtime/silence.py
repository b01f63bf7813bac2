"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

STEPS = 10
SHORT_TURN_S, LEAST_WEIGHT = 0.02, 0.25


class _Countdown:
    def __init__(self, timeout: asyncio.Timeout, step_s: float, progress: Callable[[], int]) -> None:
        self._timeout, self._step_s, self._progress = timeout, step_s, progress
        self._left, self._seen = float(STEPS), progress()
        self._set_timer(asyncio.get_running_loop())

    def _set_timer(self, loop: asyncio.AbstractEventLoop) -> None:
        self._due_s, self.timer = loop.time() + self._step_s, loop.call_later(self._step_s, self._step)

    def _step(self) -> None:
        loop, before, self._seen = asyncio.get_running_loop(), self._seen, self._progress()
        weight = max(SHORT_TURN_S / max(loop.time() - self._due_s, SHORT_TURN_S), LEAST_WEIGHT)
        self._left = self._left - weight if self._seen == before else STEPS
        if self._left > 0:
            self._set_timer(loop)
        else:
            self._timeout.reschedule(loop.time())


@contextlib.asynccontextmanager
async def silence_timeout(limit_s: float, progress: Callable[[], int] = int) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    A step that comes late counts for less: the loop's turns are long then, and one answer can need many.
    """
    async with asyncio.timeout(None) as timeout:
        countdown = _Countdown(timeout, limit_s / STEPS, progress)
        try:
            yield
        finally:
            countdown.timer.cancel()
