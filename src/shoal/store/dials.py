"""Which attempts wait for a new connection to MongoDB.

The driver binds an attempt to the connection that it begins, even if others fall free meanwhile. A server
that has stopped taking new ones would so hold it for all its time, though it serves those that it has.
"""

import asyncio
import time
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import pymongo
from pymongo.monitoring import ConnectionPoolListener

NO_TIME_S = 1e-9  # Zero means no limit.


class Dials(ConnectionPoolListener):
    """The driver calls it within the attempt's own task."""

    def __init__(self) -> None:
        self._began_s: WeakKeyDictionary[asyncio.Future[Any], float] = WeakKeyDictionary()
        self._left: WeakSet[asyncio.Future[Any]] = WeakSet()

    def waited_s(self, attempt: asyncio.Future[Any]) -> float:
        """Zero unless it is making a connection now."""
        now_s = time.monotonic()
        return now_s - self._began_s.get(attempt, now_s)

    def leave(self, attempt: asyncio.Future[Any]) -> None:
        """It sends no further command. A connection that it is making still goes to the pool."""
        self._left.add(attempt)

    def connection_created(self, event: object) -> None:
        if attempt := asyncio.current_task():
            self._began_s[attempt] = time.monotonic()

    def connection_checked_out(self, event: object) -> None:
        if attempt := asyncio.current_task():
            self._began_s.pop(attempt, None)
            if attempt in self._left:
                pymongo.timeout(NO_TIME_S).__enter__()  # It ends with the task.

    def _ignore(self, event: object) -> None:
        pass

    pool_created = pool_ready = pool_cleared = pool_closed = connection_ready = connection_closed = _ignore
    connection_check_out_started = connection_check_out_failed = connection_checked_in = _ignore
