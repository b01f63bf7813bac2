"""A fair queue whose slots are held for one turn of the event loop.

So no turn grows with a crowd, and running streams and timers are served in between.
"""

import asyncio
import contextvars
import math
import time
from collections.abc import Callable, Hashable

from shoal.ingress.fair_queue import FairQueue

CORE_SHARE, BURST_S = 1 / 3, 0.06
TIMER_S = 0.001  # The loop may round a shorter wait down to none.

Step = Callable[[], object]


class Debtor:
    """A tenant that must rest after its work, so that it has no more than its share of the core."""

    def __init__(self) -> None:
        self.due_s = 0.0

    def charge(self, cpu_s: float, now_s: float) -> None:
        self.due_s = max(self.due_s, now_s - BURST_S) + cpu_s / CORE_SHARE


def _due_s(tenant: Hashable) -> float:
    return tenant.due_s if isinstance(tenant, Debtor) else -math.inf


class Pacer:
    def __init__(self, slots: int) -> None:
        self._queue = FairQueue[Hashable, Step](slots, _due_s)
        self._holders: list[Hashable] = []  # Of this turn's slots. While there are any, a next turn is set.
        self._alarm: asyncio.TimerHandle | None = None
        self._is_look_set = False

    @property
    def backlog(self) -> int:
        """How many wait for the loop itself. It is none while all that wait are resting."""
        return self._queue.waiting if self._queue.is_contended else 0

    def resize(self, slots: int) -> None:
        self._queue.resize(slots)

    def let(self, step: Step, tenant: Hashable) -> bool:
        """Takes the step now, and says so, or else in a later turn."""
        if self._try_take(tenant):
            step()
            return True
        self._queue.join(tenant, step)
        return False

    async def wait(self, tenant: Hashable) -> None:
        if not self._try_take(tenant):
            is_through = asyncio.Event()
            self._queue.join(tenant, is_through.set)
            try:
                await is_through.wait()
            finally:
                if not is_through.is_set():
                    self._queue.leave(tenant, is_through.set)

    def _try_take(self, tenant: Hashable) -> bool:
        self._look_soon()
        if has_slot := self._queue.try_take(tenant, time.monotonic()):
            self._holders.append(tenant)
        return has_slot

    def _look_soon(self) -> None:
        if not self._is_look_set:
            self._is_look_set = True
            # The caller's context would keep its connection alive.
            asyncio.get_running_loop().call_soon(self._next_turn, context=contextvars.Context())

    def _next_turn(self) -> None:
        self._is_look_set, now_s = False, time.monotonic()
        while self._holders:
            self._queue.release(self._holders.pop())
        while self._queue.waiting and (taken := self._queue.take_next(now_s)):
            tenant, step = taken
            self._holders.append(tenant)
            self._look_soon()
            step()
        if self._alarm:
            self._alarm.cancel()
        if self._queue.waiting and not self._is_look_set:
            rest_s = max(self._queue.next_due_s - now_s, TIMER_S)
            self._alarm = asyncio.get_running_loop().call_later(rest_s, self._look_soon)
