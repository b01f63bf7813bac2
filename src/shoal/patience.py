"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable

STEPS = 10


class _Countdown:
    def __init__(
        self,
        timeout: asyncio.Timeout,
        step_s: float,
        progress: Callable[[], int],
        excused_s: Callable[[], float],
    ) -> None:
        self._timeout, self._step_s, self._progress, self._excused_s = timeout, step_s, progress, excused_s
        self._left, self._seen = float(STEPS), progress()
        self._began_s, self._before_s = time.monotonic(), excused_s()
        self.timer = asyncio.get_running_loop().call_later(step_s, self._step)

    def _step(self) -> None:
        loop, now_s, total_s = asyncio.get_running_loop(), time.monotonic(), self._excused_s()
        share = min((total_s - self._before_s) / max(now_s - self._began_s, self._step_s), 1.0)
        self._left = self._left - 1 + share if self._progress() == self._seen else STEPS
        self._seen, self._began_s, self._before_s = self._progress(), now_s, total_s
        if self._left > 0:
            self.timer = loop.call_later(self._step_s, self._step)
        else:
            self._timeout.reschedule(loop.time())


@contextlib.asynccontextmanager
async def patience(
    limit_s: float, progress: Callable[[], int], excused_s: Callable[[], float] = float
) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    Of each step, the share by which `excused_s` rose is left out.
    """
    async with asyncio.timeout(None) as timeout:
        countdown = _Countdown(timeout, limit_s / STEPS, progress, excused_s)
        try:
            yield
        finally:
            countdown.timer.cancel()
