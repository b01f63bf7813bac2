"""Whether this process is kept from running, so that its rows or chats should go elsewhere.

Its own work never counts, so the verdict does not change when the work leaves.
journal/limping-coordinators.md says why, and has the figures.
"""

import asyncio
import logging
import time
from bisect import bisect
from collections.abc import Callable
from math import inf

log = logging.getLogger(__name__)

NAP_S, TIMER_S = 0.005, 0.001
MEMORY_S = 0.4
LONGEST_STALL_S = 0.03  # A single pause counts for no more, which is less than the first grade.
GRADES = 0.1, 0.25  # Shares of the time lost. A grade is left only below half of its share.
HOLD_S = 5.0, 320.0  # And only after so long: the least, which doubles with each relapse, and the most.


class Starvation:
    def __init__(self) -> None:
        self.grade = 0  # 0 if it is well.
        self.lost_share = 0.0  # Lately.
        self.lasted_s = 0.0  # For so long that share has been at the first grade, without a break.
        self._hold_s = HOLD_S[0]
        self._deserved_at = self._mended_at = -inf

    @property
    def is_bad(self) -> bool:
        return self.grade == len(GRADES)

    def note(self, took_s: float, cpu_s: float, now: float) -> None:
        """A nap took so long, and the process computed for `cpu_s` of it."""
        lost_s = min(max(took_s - NAP_S - TIMER_S - cpu_s, 0.0), LONGEST_STALL_S)
        counted_s = min(took_s, NAP_S + TIMER_S + cpu_s + lost_s, MEMORY_S)
        self.lost_share += (lost_s - self.lost_share * counted_s) / MEMORY_S
        reached, deserved = bisect(GRADES, self.lost_share), bisect(GRADES, 2 * self.lost_share)
        self.lasted_s = self.lasted_s + counted_s if reached else 0.0
        if reached and not self.grade:
            is_relapse = now < self._mended_at + HOLD_S[1]
            self._hold_s = min(2 * self._hold_s, HOLD_S[1]) if is_relapse else HOLD_S[0]
        if deserved >= self.grade:
            self.grade, self._deserved_at = max(self.grade, reached), now
        elif now > self._deserved_at + self._hold_s:
            self.grade, self._deserved_at, self._mended_at = deserved, now, now

    async def watch_forever(self, cpu_clock: Callable[[], float] = time.process_time) -> None:
        loop = asyncio.get_running_loop()
        nap: asyncio.TimerHandle

        def wake(began_at: float, began_cpu_s: float) -> None:  # A task's nap costs twice as much.
            nonlocal nap
            now, cpu_s, before = time.monotonic(), cpu_clock(), self.grade
            nap = loop.call_later(NAP_S, wake, now, cpu_s)
            self.note(now - began_at, cpu_s - began_cpu_s, now)
            if self.grade and not before:
                log.info("this process is starved of CPU: its machine keeps it from running")
            elif before and not self.grade:
                log.info("this process is no longer starved of CPU")

        nap = loop.call_later(NAP_S, wake, time.monotonic(), cpu_clock())
        try:
            await loop.create_future()
        finally:
            nap.cancel()
