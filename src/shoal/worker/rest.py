"""When the owner wants the device to rest: on battery, and past the day's traffic."""

import asyncio
import contextlib
import datetime
from pathlib import Path

import psutil

from shoal.worker.memory import Memory

LOOK_EVERY_S = 5.0
POWER_SUPPLIES = Path("/sys/class/power_supply")


def is_on_battery() -> bool:
    """On Linux psutil may take a mouse's battery for the machine's, and raises if it can't read them."""
    supplies = list(POWER_SUPPLIES.glob("*"))
    own = [supply for supply in supplies if _read(supply / "scope") != "Device"]
    if own != supplies:
        is_fed = any(_read(each / "type") != "Battery" and _read(each / "online") == "1" for each in own)
        return not is_fed and any(_read(each / "status") == "Discharging" for each in own)
    try:
        battery = psutil.sensors_battery()
    except OSError:
        return False
    return battery is not None and battery.power_plugged is False


def _read(path: Path) -> str:
    try:
        return path.read_text().strip()
    except OSError:
        return ""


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
        return "on battery; it goes on when plugged in" if not self._on_battery and is_on_battery() else ""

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
