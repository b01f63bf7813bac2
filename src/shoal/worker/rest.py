"""When the owner wants the device to rest: in a pause, past a cap, off hours, on battery, and for a game."""

import asyncio
import contextlib
import datetime
import math
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

import psutil

from shoal.worker.hours import Hours
from shoal.worker.traffic import Traffic

if TYPE_CHECKING:  # It loads NumPy, which a worker's controls should not wait for.
    from shoal.worker.giving_way import GivingWay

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


def describe_pause(until: float | None) -> str:
    """Empty if it is over. None is one that can't be read."""
    if until is None:
        return "its folder is away, or has lost its identity; it goes on when that is back"
    if until == math.inf:
        return "paused until `shoal worker resume`"
    if until <= time.time():
        return ""
    end = datetime.datetime.fromtimestamp(until)
    return f"paused until {end:%H:%M}" + ("" if end.date() == datetime.date.today() else f" on {end.date()}")


class Rest:
    def __init__(
        self,
        traffic: Traffic,
        hours: Hours | None = None,
        *,
        on_battery: bool,
        giving_way: "GivingWay | None" = None,
    ) -> None:
        self.paused_until: float | None = 0.0  # In Unix time.
        self._traffic, self._hours, self._on_battery = traffic, hours, on_battery
        self._giving_way = giving_way
        self._stirred = asyncio.Event()
        self._is_count_saved = True

    def note_saving(self, has_worked: bool) -> None:
        if has_worked != self._is_count_saved:
            self._is_count_saved = has_worked
            self._stirred.set()

    def count(self, size_bytes: int) -> None:
        """Traffic, in either direction."""
        self._traffic.count(size_bytes)
        if self._traffic.is_day_spent or self._traffic.is_month_spent:
            self._stirred.set()

    def pause(self, until: float | None) -> None:
        if until != self.paused_until:
            self.paused_until = until
            self._stirred.set()

    def reason(self) -> str:
        """Empty while the device may serve."""
        now, traffic = datetime.datetime.fromtimestamp(time.time()), self._traffic
        traffic.turn_to(now.date())
        if pause := describe_pause(self.paused_until):
            return pause
        if traffic.is_month_spent:
            return f"this month's traffic is used up; it starts again on {traffic.next_month}"
        if traffic.is_day_spent:
            return "today's traffic is used up; it goes on at midnight"
        if not self._is_count_saved and (traffic.caps.daily_bytes or traffic.caps.monthly_bytes):
            return "it can't save its count of traffic; it goes on when its disk has room"
        if self._hours and now not in self._hours:
            return f"outside its hours; it goes on at {self._hours.next_start(now)}"
        if self._giving_way and self._giving_way.is_due:
            return "another program needs the GPU; it goes on two minutes after that is done"
        return "on battery; it goes on when plugged in" if not self._on_battery and is_on_battery() else ""

    async def other_reason(self, known: str) -> str:
        """Waits for it. It never sleeps until a set time: the machine may sleep too, or change its clock."""
        while (reason := self.reason()) == known:
            self._stirred.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S):
                    await self._stirred.wait()
            if sys.platform != "win32":
                time.tzset()  # A laptop may have travelled.
        return reason
