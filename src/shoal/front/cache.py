"""A small cache for slow reads. Callers that want the same thing at once share one read."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

T = TypeVar("T")


class Cache(Generic[T]):
    def __init__(self, keep_s: float, capacity: int = 1) -> None:
        self._keep_s = keep_s
        self._capacity = capacity
        self._reads: dict[Hashable, tuple[float, asyncio.Task[T]]] = {}

    async def get(self, read: Callable[[], Coroutine[Any, Any, T]], key: Hashable = None) -> T:
        now_s = time.monotonic()
        expiry_s, task = self._reads.pop(key, (now_s, None))
        if task is None or (task.done() and (now_s >= expiry_s or task.exception())):
            expiry_s, task = now_s + self._keep_s, asyncio.create_task(read())
            # All its callers may hang up first, and then nobody would have seen it fail.
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        self._reads[key] = expiry_s, task
        if len(self._reads) > self._capacity:
            del self._reads[next(iter(self._reads))]
        return await asyncio.shield(task)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._reads and time.monotonic() < self._reads[key][0]

    def clear(self) -> None:
        self._reads.clear()
