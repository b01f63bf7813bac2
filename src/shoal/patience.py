"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

STEPS = 10


@contextlib.asynccontextmanager
async def patience(
    limit_s: float, progress: Callable[[], int], excuses: Callable[[], int] = int
) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    A step in which the count of `excuses` rose is left out.
    """
    loop, left, seen, excused = asyncio.get_running_loop(), STEPS, progress(), excuses()
    timer: asyncio.TimerHandle

    def step() -> None:
        nonlocal left, seen, excused, timer
        left = left - (excuses() == excused) if progress() == seen else STEPS
        seen, excused = progress(), excuses()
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
