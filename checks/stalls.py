"""A front can't be blamed for the time in which the recorder itself was not running."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from checks.records import now_ms

TICK_S, STALL_MS = 0.01, 30

Stalled = Callable[[], int]  # For how many milliseconds this process has not run, since some moment.


class Stalls:
    def __init__(self) -> None:
        self._stalled_ms, self._awake_at = 0, now_ms()

    async def watch(self) -> None:
        while True:
            self.count()
            await asyncio.sleep(TICK_S)

    def count(self) -> int:
        at = now_ms()
        self._stalled_ms += max(0, at - self._awake_at - STALL_MS)
        self._awake_at = at
        return self._stalled_ms


def from_now(stalled_ms: Stalled) -> Stalled:
    before_ms = stalled_ms()
    return lambda: stalled_ms() - before_ms


@contextlib.asynccontextmanager
async def silence_timeout(
    seconds: float, stalled_ms: Stalled, error: type[Exception] = TimeoutError
) -> AsyncIterator[Callable[[], None]]:
    """A timeout that comes as much later as this process has stood still. Yields what lifts it."""
    loop, due = asyncio.get_running_loop(), now_ms() + seconds * 1000
    timer = loop.call_later(seconds, lambda: look())

    def look() -> None:
        nonlocal timer
        if (left_ms := due + stalled_ms() - now_ms()) > 0:
            timer = loop.call_later(left_ms / 1000, look)
        else:
            timeout.reschedule(0)

    try:
        async with asyncio.timeout(None) as timeout:
            yield lambda: timer.cancel()
    except TimeoutError:
        if timeout.expired():
            raise error from None
        raise
    finally:
        timer.cancel()
