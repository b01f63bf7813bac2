"""Tells a hung process from a busy one. A role sends its supervisor a pulse from its event loop."""

import asyncio
import contextlib
import socket
from collections.abc import Callable

import psutil

PULSE_S = 0.25
HUNG_S = 5.0  # Without a pulse, and doing nothing.
IN_THE_WAY_S = 1.0  # The same, while others can't go on without it.
BUSY_S = 120.0  # Without a pulse, whatever it does.
_WORKING = psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP  # Also while it waits its turn for a core.


class HangDetector:
    """Looks are counted, not timed, so a supervisor that was paused with its roles blames none."""

    def __init__(self, is_in_the_way: Callable[[], bool] = bool) -> None:
        self._is_in_the_way = is_in_the_way
        self._silent_s = self._idle_s = 0.0

    def look(self, pulsed: bool, working: bool) -> str | None:
        """Once every `PULSE_S`. Says why the process counts as hung, if it does."""
        if pulsed:
            self._silent_s = self._idle_s = 0.0
            return None
        self._silent_s += PULSE_S
        self._idle_s += 0.0 if working else PULSE_S
        if self._idle_s >= HUNG_S:
            return f"has done nothing for {HUNG_S:g} s"
        if not working and self._idle_s >= IN_THE_WAY_S and self._is_in_the_way():
            return f"has done nothing for {self._idle_s:g} s, while it holds the store's lock"
        return f"has not answered for {BUSY_S:g} s" if self._silent_s >= BUSY_S else None


async def until_hung(pid: int, line: socket.socket, is_in_the_way: Callable[[], bool] = bool) -> str:
    """Returns the cause. `line` is the supervisor's end of the process's standard input."""
    detector, cpu_s = HangDetector(is_in_the_way), 0.0
    while True:
        await asyncio.sleep(PULSE_S)
        pulsed = working = False
        with contextlib.suppress(OSError):
            pulsed = bool(line.recv(1 << 16, socket.MSG_DONTWAIT))
        if not pulsed:
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                before_s, cpu_s = cpu_s, sum(process.cpu_times()[:2])
                working = cpu_s > before_s or process.status() in _WORKING
        if cause := detector.look(pulsed, working):
            return cause


async def pulse_forever(line: socket.socket) -> None:
    while True:
        with contextlib.suppress(OSError):  # The supervisor may be paused, or gone.
            line.send(b".", socket.MSG_DONTWAIT)
        await asyncio.sleep(PULSE_S)
