"""A front's calls that wait for the store. A queue that moves is the front's own, and no store's fault."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable
from functools import lru_cache
from typing import TypeVar

from shoal.store.base import Record, Store

FEW_CALLS, FULL_CALLS = (
    16,
    256,
)  # It is full at the few and as many as the last second served, or at the most.
QUEUED_S = 0.25  # A call that took so long has stood in a queue.
SILENT_S = 1.0

T = TypeVar("T")


class StoreQueue:
    def __init__(self) -> None:
        self.served = 0  # Calls that stood in it, and were answered.
        self._calls = 0
        self._answered_s: deque[float] = deque(maxlen=FULL_CALLS)
        self._quiet_since_s = 0.0

    @property
    def is_full(self) -> bool:
        """A silent store's never is, so that requests get as far as hearing that it is away."""
        since_s = time.monotonic() - SILENT_S
        while self._answered_s and self._answered_s[0] < since_s:
            self._answered_s.popleft()
        room = min(FEW_CALLS + len(self._answered_s), FULL_CALLS)
        return self._calls >= room and self._quiet_since_s > since_s

    async def join(self, call: Awaitable[T]) -> T:
        began_s = time.monotonic()
        if not self._calls:
            self._quiet_since_s = began_s
        self._calls += 1
        try:
            answer = await call
        finally:
            self._calls -= 1
        self._quiet_since_s = now_s = time.monotonic()
        self._answered_s.append(now_s)
        self.served += now_s - began_s >= QUEUED_S
        return answer


@lru_cache(1)
def _queue_of(loop: asyncio.AbstractEventLoop) -> StoreQueue:
    return StoreQueue()


def store_queue() -> StoreQueue:
    """A front is one loop with one store."""
    return _queue_of(asyncio.get_running_loop())


class QueuedStore:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def get(self, key: str) -> Record | None:
        return await store_queue().join(self._store.get(key))

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        return await store_queue().join(self._store.put_if_absent(key, value))

    async def cas(self, key: str, revision: int, value: bytes) -> bool:
        return await store_queue().join(self._store.cas(key, revision, value))

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        return await store_queue().join(self._store.scan(prefix, after, limit))

    async def delete(self, key: str) -> None:
        await store_queue().join(self._store.delete(key))

    async def close(self) -> None:
        await self._store.close()
