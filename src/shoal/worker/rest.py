"""When the owner wants the device to rest: on battery, and past the day's traffic."""

import asyncio
import contextlib
import datetime

import psutil

from shoal.worker.memory import Memory

LOOK_EVERY_S = 5.0


class Rest:
    def __init__(self, memory: Memory, daily_bytes: int | None, *, on_battery: bool) -> None:
        self._memory, self._daily_bytes, self._on_battery = memory, daily_bytes, on_battery
        self._spent = asyncio.Event()
        self._turn_the_day()

    def count(self, size_bytes: int) -> None:
        """Traffic, in either direction."""
        self._memory.traffic_bytes += size_bytes
        if self._is_spent():
            self._spent.set()

    def reason(self) -> str:
        """Empty while the device may serve."""
        self._turn_the_day()
        if self._is_spent():
            return "today's traffic is used up; it goes on at midnight"
        battery = None if self._on_battery else psutil.sensors_battery()
        return "on battery; it goes on when plugged in" if battery and battery.power_plugged is False else ""

    async def begun(self) -> None:
        while not self.reason():
            self._spent.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S):
                    await self._spent.wait()

    async def ended(self) -> None:
        while True:
            if not self.reason():
                return
            await asyncio.sleep(LOOK_EVERY_S)

    def _is_spent(self) -> bool:
        return self._daily_bytes is not None and self._memory.traffic_bytes >= self._daily_bytes

    def _turn_the_day(self) -> None:
        if self._memory.day != (today := datetime.date.today()):
            self._memory.day, self._memory.traffic_bytes = today, 0
