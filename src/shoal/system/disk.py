"""Every wait of a coordinator's process for a write to its disk, which may hang for good."""

import asyncio
import errno
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, ParamSpec, TypeVar

from shoal.runtime.silence import silence_timeout

P = ParamSpec("P")
T = TypeVar("T")

TIMEOUT_S = 5.0


class Disk:
    """Makes one owner's writes, one at a time and in order. To its callers, a disk that hangs is a full one.

    They get `OSError`, and must confirm nothing: that write may land later, or never. Until it has ended,
    the next ones fail at once, so nothing piles up, and none overtakes it.
    """

    def __init__(self, timeout_s: float | None = None) -> None:
        """It waits `timeout_s` for one write to end, and by default `TIMEOUT_S`."""
        self._timeout_s = TIMEOUT_S if timeout_s is None else timeout_s
        self._turn = asyncio.Lock()
        self._last: asyncio.Future[Any] | None = None
        self._given_up: asyncio.Future[Any] | None = None

    async def write(self, work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        async with self._turn:
            if self._last:  # Its caller may have left.
                await self._wait(self._last)
            self._last = writing = asyncio.wrap_future(_start(lambda: work(*args, **kwargs)))
            writing.add_done_callback(lambda done: done.cancelled() or done.exception())
            await self._wait(writing)
            return writing.result()

    async def _wait(self, writing: asyncio.Future[Any]) -> None:
        if not writing.done() and writing is not self._given_up:
            try:
                async with silence_timeout(self._timeout_s):
                    await asyncio.wait([writing])
            except TimeoutError:
                self._given_up = writing
        if not writing.done():
            raise OSError(errno.EIO, "the disk does not answer")


def _start(work: Callable[[], T]) -> Future[T]:
    """On a thread of its own, since one of a pool would keep the process from ending."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="disk", daemon=True).start()
    return future
