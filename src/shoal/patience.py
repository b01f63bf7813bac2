"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

STEPS = 10


@contextlib.asynccontextmanager
async def patience(limit_s: float, progress: Callable[[], int]) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    """
    loop, left, seen = asyncio.get_running_loop(), STEPS, progress()
    timer: asyncio.TimerHandle

    def step() -> None:
        nonlocal left, seen, timer
        left, seen = left - 1 if progress() == seen else STEPS, progress()
        if left:
            timer = loop.call_later(limit_s / STEPS, step)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(limit_s / STEPS, step)
        try:
            yield
        finally:
            timer.cancel()
