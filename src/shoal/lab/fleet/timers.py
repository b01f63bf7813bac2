"""One heap for all the frames that a process is holding back."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from time import monotonic
from typing import Any, TypeVar

from shoal.lab.fleet.records import LATENESS_BIN_S

LOOP_TICK_S = 0.001

T = TypeVar("T")


class Timers:
    """Never fires early. The loop wakes only on whole milliseconds, so whoever is awake calls `fire`."""

    def __init__(self) -> None:
        self.lateness: defaultdict[int, int] = defaultdict(int)
        self._heap: list[tuple[float, int, Callable[[Any, float], None], Any]] = []
        self._serials = count()
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = math.inf

    def at(self, due: float, action: Callable[[T, float], None], argument: T) -> None:
        """`action` gets the argument and the time at which it runs."""
        heappush(self._heap, (due, next(self._serials), action, argument))
        if due < self._alarm_at:
            self._set_alarm(due)

    def fire(self) -> None:
        heap = self._heap
        while heap and heap[0][0] <= (now := monotonic()):
            due, _, action, argument = heappop(heap)
            self.lateness[int((now - due) / LATENESS_BIN_S)] += 1
            action(argument, now)

    def _set_alarm(self, due: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm_at = due
        self._alarm = asyncio.get_running_loop().call_later(max(LOOP_TICK_S, due - monotonic()), self._ring)

    def _ring(self) -> None:
        self.fire()
        self._alarm, self._alarm_at = None, math.inf
        if self._heap:
            self._set_alarm(self._heap[0][0])
