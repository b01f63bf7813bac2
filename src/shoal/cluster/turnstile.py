"""Spreads a crowd over turns of the event loop, so that timers strike in between, however large it is."""

import asyncio
from collections import deque
from collections.abc import Callable


class Turnstile:
    def __init__(self, a_turn: int) -> None:
        self._a_turn = self._left = a_turn
        self.crowded_turns = 0  # Those that were at least half full.
        self._waiting: deque[Callable[[], object]] = deque()

    @property
    def is_crowded(self) -> bool:
        return bool(self._waiting)

    def let(self, step: Callable[[], object]) -> bool:
        """Takes the step now, and says so, or else in a later turn. Steps keep their order."""
        if self._waiting or not self._left:
            self._waiting.append(step)
            return False
        if self._left == self._a_turn:
            asyncio.get_running_loop().call_soon(self._next_turn)
        self._left -= 1
        step()
        return True

    async def wait(self) -> None:
        is_through = asyncio.Event()
        self.let(is_through.set)
        await is_through.wait()

    def _next_turn(self) -> None:
        self.crowded_turns += 2 * self._left <= self._a_turn
        self._left = self._a_turn
        if self._waiting:
            asyncio.get_running_loop().call_soon(self._next_turn)
        while self._waiting and self._left:
            self._left -= 1
            self._waiting.popleft()()
