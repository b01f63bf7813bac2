"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

STEPS = 10


class _Countdown:
    def __init__(self, timeout: asyncio.Timeout, step_s: float, progress: Callable[[], int]) -> None:
        self._timeout, self._step_s, self._progress = timeout, step_s, progress
        self._left, self._seen = STEPS, progress()
        self.timer = asyncio.get_running_loop().call_later(step_s, self._step)

    def _step(self) -> None:
        loop, before, self._seen = asyncio.get_running_loop(), self._seen, self._progress()
        self._left = self._left - 1 if self._seen == before else STEPS
        if self._left > 0:
            self.timer = loop.call_later(self._step_s, self._step)
        else:
            self._timeout.reschedule(loop.time())


@contextlib.asynccontextmanager
async def patience(limit_s: float, progress: Callable[[], int] = int) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    """
    async with asyncio.timeout(None) as timeout:
        countdown = _Countdown(timeout, limit_s / STEPS, progress)
        try:
            yield
        finally:
            countdown.timer.cancel()
