"""Spreads a crowd over turns of the event loop, so that timers strike in between, however large it is."""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable

from shoal.cluster.crowded_time import crowded_time


class Turnstile:
    def __init__(self, a_turn: int, each_cpu_s: float | None = None) -> None:
        """With `each_cpu_s`, a turn takes only one step, and one more for each such time that the last took.

        So dear steps keep turns short, and yet keep their share when other work makes them long.
        """
        self._a_turn, self._each_cpu_s = a_turn, each_cpu_s
        self._places = self._count_places(0.0)
        self._taken = self._waiting = self._passed = 0
        self._began_cpu_s = 0.0
        self._lines: OrderedDict[Hashable, deque[Callable[[], object]]] = OrderedDict()

    @property
    def is_crowded(self) -> bool:
        return self._taken + self._waiting > self._a_turn

    @property
    def full_turns(self) -> int:
        """As many as its steps so far would fill."""
        return self._passed // self._a_turn

    def let(self, step: Callable[[], object], party: Hashable = None) -> bool:
        """Takes the step now, and says so, or else later. Parties alternate, and each keeps its order."""
        if self._waiting or self._taken == self._places:
            self._lines.setdefault(party, deque()).append(step)
            self._waiting += 1
            return False
        self._take(step)
        return True

    async def wait(self, party: Hashable = None) -> None:
        is_through = asyncio.Event()
        self.let(is_through.set, party)
        await is_through.wait()

    def _take(self, step: Callable[[], object]) -> None:
        if not self._taken:
            self._began_cpu_s = time.thread_time() if self._each_cpu_s else 0.0
            asyncio.get_running_loop().call_soon(self._next_turn)
        self._taken += 1
        self._passed += 1
        step()

    def _count_places(self, last_cpu_s: float) -> int:
        return min(1 + int(last_cpu_s / self._each_cpu_s), self._a_turn) if self._each_cpu_s else self._a_turn

    def _next_turn(self) -> None:
        if 2 * (self._taken + self._waiting) >= self._a_turn:
            crowded_time().note_turn()
        last_cpu_s = time.thread_time() - self._began_cpu_s if self._waiting else 0.0
        self._places, self._taken = self._count_places(last_cpu_s), 0
        while self._waiting and self._taken < self._places:
            party, line = self._lines.popitem(last=False)
            step = line.popleft()
            self._waiting -= 1
            if line:
                self._lines[party] = line
            self._take(step)
