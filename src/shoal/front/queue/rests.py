"""Spaces out steps that each hold up the loop for long, so that other requests get many turns in between."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

REST_FACTOR, MAX_REST_S = 3, 2.0


class Rests:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        await self._lock.acquire()
        began_s = time.monotonic()
        try:
            yield
        finally:
            rest_s = min(REST_FACTOR * (time.monotonic() - began_s), MAX_REST_S)
            asyncio.get_running_loop().call_later(rest_s, self._lock.release)
