"""How long the turns of this process's loop have taken in which a crowd was coming in."""

import asyncio
import time
from functools import lru_cache

FOLLOWING_TURNS = 4  # A step that has been let through does its work in the next few.


class CrowdedTime:
    def __init__(self) -> None:
        self._past_s = self._since_s = 0.0
        self._turns_left = 0

    def total_s(self) -> float:
        return self._past_s + (time.monotonic() - self._since_s if self._turns_left else 0.0)

    def note_turn(self) -> None:
        if not self._turns_left:
            self._since_s = time.monotonic()
            asyncio.get_running_loop().call_soon(self._next_turn)
        self._turns_left = FOLLOWING_TURNS

    def _next_turn(self) -> None:
        if self._turns_left > 1:
            self._turns_left -= 1
            asyncio.get_running_loop().call_soon(self._next_turn)
        else:
            self._past_s, self._turns_left = self.total_s(), 0


@lru_cache(1)
def _time_of(loop: asyncio.AbstractEventLoop) -> CrowdedTime:
    return CrowdedTime()


def crowded_time() -> CrowdedTime:
    return _time_of(asyncio.get_running_loop())
