"""A small cache for slow reads. Callers that want the same thing at once share one read."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, NamedTuple, TypeVar

T = TypeVar("T")


class _Read(NamedTuple, Generic[T]):
    expiry_s: float
    task: asyncio.Task[T]


class Cache(Generic[T]):
    def __init__(
        self, keep_s: float, capacity: int = 1, *, ahead_s: float = 0.0, is_strict: bool = False
    ) -> None:
        """A value that is asked for in its last `ahead_s` is read again, and serves meanwhile.

        If it `is_strict`, nobody joins a read that began over `keep_s` ago, so slow reads may overlap.
        """
        self._keep_s, self._ahead_s = keep_s, ahead_s
        self._capacity, self._is_strict = capacity, is_strict
        self._reads: dict[Hashable, tuple[_Read[T], _Read[T] | None]] = {}  # The last, and a good one before.

    async def get(self, read: Callable[[], Coroutine[Any, Any, T]], key: Hashable = None) -> T:
        now_s = time.monotonic()
        last: _Read[T] | None
        last, before = self._reads.pop(key, (None, None))
        if last and (
            last.task.exception() if last.task.done() else self._is_strict and now_s >= last.expiry_s
        ):
            last = None
        elif last and last.task.done() and now_s >= last.expiry_s - self._ahead_s:
            last, before = None, last
        if before and now_s >= before.expiry_s:
            before = None
        if last is None:
            last = _Read(now_s + self._keep_s, asyncio.create_task(read()))
            # All its callers may hang up first, and then nobody would have seen it fail.
            last.task.add_done_callback(lambda done: done.cancelled() or done.exception())
        self._reads[key] = last, before
        if len(self._reads) > self._capacity:
            del self._reads[next(iter(self._reads))]
        task = before.task if before and not last.task.done() else last.task
        return task.result() if task.done() else await asyncio.shield(task)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._reads and time.monotonic() < self._reads[key][0].expiry_s

    def clear(self) -> None:
        self._reads.clear()
