"""Work that comes in bursts is spread over turns of the loop, so that deadlines strike in between."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

TURN_S = 0.005


class Chores:
    def __init__(self) -> None:
        self._waiting: deque[Callable[[], bool]] = deque()

    def add(self, chore: Callable[[], bool]) -> None:
        """Chores take turns. Each does one step, and says whether it has more."""
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._do_some)
        self._waiting.append(chore)

    def _do_some(self) -> None:
        until_s = time.monotonic() + TURN_S
        try:
            while self._waiting:
                if (chore := self._waiting.popleft())():
                    self._waiting.append(chore)
                if time.monotonic() >= until_s:
                    return
        finally:
            if self._waiting:
                asyncio.get_running_loop().call_soon(self._do_some)
