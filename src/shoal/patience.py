"""A timeout for another's silence, which leaves out the time that this process itself loses."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable

STEPS = 10


@contextlib.asynccontextmanager
async def patience(
    limit_s: float, progress: Callable[[], int], excused_s: Callable[[], float] = float
) -> AsyncIterator[None]:
    """Raises `TimeoutError` after `limit_s` in which `progress`, a count of those served ahead, stood still.

    It counts steps and not seconds, so a process that was paused or busy has lost only one of them.
    Of each step, the share by which `excused_s` rose is left out.
    """
    loop, left, seen = asyncio.get_running_loop(), float(STEPS), progress()
    began_s, before_s = time.monotonic(), excused_s()
    timer: asyncio.TimerHandle

    def step() -> None:
        nonlocal left, seen, began_s, before_s, timer
        now_s, total_s = time.monotonic(), excused_s()
        share = min((total_s - before_s) / max(now_s - began_s, limit_s / STEPS), 1.0)
        left = left - 1 + share if progress() == seen else STEPS
        seen, began_s, before_s = progress(), now_s, total_s
        if left > 0:
            timer = loop.call_later(limit_s / STEPS, step)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(limit_s / STEPS, step)
        try:
            yield
        finally:
            timer.cancel()
