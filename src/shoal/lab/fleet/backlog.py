"""Calls that have been read and dated, and wait for the emulator to compute them.

A real device begins a call when it arrives, whatever the others do. Here hundreds share one core, so reading
comes first, and computing is done while the result would be on its way. journal/emulator.md has the figures.
"""

import asyncio
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from time import monotonic

GATHERING_S = 0.002  # Calls cost less back to back.
LEAST_TRIP_S = 2 * GATHERING_S  # A nearer device's calls can't wait.
TURN_S = 0.0002  # Of computing, between two looks at the sockets.
# All busy devices learn a second's fates at the same moment. They settle them in parts, within so long.
FATES_A_PART, SETTLING_S = 16, 0.8


class Backlog:
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Callable[[], None]]] = []
        self._serials = count()
        self._has_turn = False

    def add(self, compute: Callable[[], None], needed_at: float) -> None:
        """Its result can't be due before `needed_at`. From then on, computing it comes before reading."""
        if not self._has_turn:
            self._has_turn = True
            asyncio.get_running_loop().call_later(GATHERING_S, self._take_turn)
        heappush(self._heap, (needed_at, next(self._serials), compute))

    def _take_turn(self) -> None:
        heap, until = self._heap, monotonic() + TURN_S
        try:
            while heap and not until < monotonic() < heap[0][0]:
                _, _, compute = heappop(heap)
                compute()
        finally:
            self._has_turn = bool(heap)
            if heap:
                asyncio.get_running_loop().call_soon(self._take_turn)
