"""A scenario's time: seconds from the end of the ramp."""

import asyncio
import time


class Clock:
    """Reads the wall clock once, so that a later jump in it moves nothing."""

    def __init__(self, time_zero: float) -> None:
        self.time_zero = time_zero
        self._zero_s = time.monotonic() + time_zero - time.time()

    def at_s(self, monotonic_s: float) -> float:
        return monotonic_s - self._zero_s

    def now_s(self) -> float:
        return self.at_s(time.monotonic())

    async def sleep_until(self, at_s: float) -> None:
        await asyncio.sleep(at_s - self.now_s())
