"""Counts what a device sends and receives, by local day, against its owner's caps."""

import asyncio
import calendar
import datetime
import math
from typing import NamedTuple

from shoal.worker.memory import Memory

# A provider also counts the headers of TCP, IP and TLS, and acknowledgements (journal/resting.md).
HEADER_SHARE, MESSAGE_BYTES = 0.06, 130
KEPT_DAYS = 100
UNSAVED_SHARE = 0.001  # Of a cap. So much traffic is saved at once, and a crash forgets little more.


class Caps(NamedTuple):
    daily_bytes: int | None = None
    monthly_bytes: int | None = None
    month_starts: int = 1  # On this day, or on the last of a month that is shorter.


def on_the_wire(payload_bytes: int) -> int:
    return MESSAGE_BYTES + round(payload_bytes * (1 + HEADER_SHARE))


class Traffic:
    def __init__(self, memory: Memory, caps: Caps) -> None:
        self.caps = caps
        self.needs_saving = asyncio.Event()  # Whoever saves the memory clears it.
        self._memory = memory
        self._step_bytes = UNSAVED_SHARE * min(caps.daily_bytes or math.inf, caps.monthly_bytes or math.inf)
        self._unsaved_bytes = 0
        self.turn_to(datetime.date.today())

    @property
    def today_bytes(self) -> int:
        return self._memory.traffic_bytes

    @property
    def month_bytes(self) -> int:
        return self._other_days_bytes + self._memory.traffic_bytes

    @property
    def is_day_spent(self) -> bool:
        return self.today_bytes >= (self.caps.daily_bytes or math.inf)

    @property
    def is_month_spent(self) -> bool:
        return self.month_bytes >= (self.caps.monthly_bytes or math.inf)

    def count(self, size_bytes: int) -> None:
        self._memory.traffic_bytes += size_bytes
        self._unsaved_bytes += size_bytes
        if self._unsaved_bytes >= self._step_bytes:
            self._unsaved_bytes = 0
            self.needs_saving.set()

    def turn_to(self, today: datetime.date) -> None:
        """Each day keeps its own count, so a clock that jumps away and back forgets nothing."""
        memory = self._memory
        if memory.day != today:
            days = memory.other_days | ({memory.day: memory.traffic_bytes} if memory.day else {})
            memory.day, memory.traffic_bytes = today, days.pop(today, 0)
            memory.other_days = dict(list(days.items())[-KEPT_DAYS:])
        starts = [_month_start(today, months, self.caps.month_starts) for months in (-1, 0, 1)]
        first, self.next_month = starts[:2] if today < starts[1] else starts[1:]
        self._other_days_bytes = sum(
            size_bytes for day, size_bytes in memory.other_days.items() if first <= day < self.next_month
        )


def _month_start(today: datetime.date, months_later: int, day: int) -> datetime.date:
    year, month = divmod(12 * today.year + today.month - 1 + months_later, 12)
    return datetime.date(year, month + 1, min(day, calendar.monthrange(year, month + 1)[1]))
