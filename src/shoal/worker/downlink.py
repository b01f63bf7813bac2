"""Paces downloads so that calls do not queue behind them.

A download at full speed fills the queue at the link's narrowest point, and every call then waits in it.
So, like LEDBAT, it slows down while round trips to the dispatchers are longer than usual.
"""

import asyncio
import math
import time
from collections.abc import Callable

TOLERATED_DELAY_S = 0.025
REVIEW_S = 0.5
STALL_S = 0.1  # A longer wait for bytes that are due says nothing of the link's rate.
SLOWER, FASTER = 0.7, 1.05
LEAST_SHARE = 0.25  # Of the download's best rate: a delay that it does not cause must not stop it.
SERVING_S = 60.0  # Dispatchers call a device that holds a lease at least this often.
NEW_DOWNLOAD_AFTER_S = 5.0
CATCH_UP_S = 0.05


class Throttle:
    """The rate that a download may take. It does no I/O and takes the time as an argument."""

    def __init__(self, now: float) -> None:
        self.bytes_per_s = math.inf
        self._best_bytes_per_s = 0.0
        self._received_at, self._received_bytes, self._measured_s = now, 0, 0.0
        self._delay_s: float | None = None

    def note_delay(self, delay_s: float) -> None:
        """Only the least counts: a full queue delays every round trip, a busy dispatcher only its own."""
        self._delay_s = delay_s if self._delay_s is None else min(self._delay_s, delay_s)

    def receive(self, size_bytes: int, now: float) -> None:
        self._received_bytes += size_bytes
        self._measured_s += min(now - self._received_at, size_bytes / self.bytes_per_s + STALL_S)
        self._received_at = now
        if self._measured_s < REVIEW_S:
            return
        rate = self._received_bytes / self._measured_s
        self._best_bytes_per_s = max(self._best_bytes_per_s, rate)
        if self._delay_s is not None and self._delay_s > TOLERATED_DELAY_S:
            self.bytes_per_s = max(SLOWER * rate, LEAST_SHARE * self._best_bytes_per_s)
        elif self._delay_s is not None:
            self.bytes_per_s *= FASTER
        self._measured_s, self._received_bytes, self._delay_s = 0.0, 0, None


class Downlink:
    """The slice cache asks it before reading on, and the connections tell it of their round trips."""

    def __init__(
        self, owner_bytes_per_s: float | None = None, count: Callable[[int], None] = lambda _: None
    ) -> None:
        """`count` hears of all the bytes that come down."""
        self.count = count
        self.throttle = Throttle(time.monotonic())
        self._owner_bytes_per_s = owner_bytes_per_s or math.inf
        self._called_at = self._due_at = -math.inf
        self._contended = asyncio.Event()

    def note_call(self) -> None:
        self._called_at = time.monotonic()

    async def contended(self) -> None:
        """Returns when a download next advances on a device that serves."""
        await self._contended.wait()

    async def admit(self, size_bytes: int) -> None:
        self.count(size_bytes)
        now = time.monotonic()
        serving = now < self._called_at + SERVING_S
        if not serving or now > self._due_at + NEW_DOWNLOAD_AFTER_S:
            self.throttle = Throttle(now)
        if serving:
            self._contended.set()
            self._contended.clear()
        self.throttle.receive(size_bytes, now)
        rate = min(self._owner_bytes_per_s, self.throttle.bytes_per_s)
        self._due_at = max(self._due_at, now - CATCH_UP_S) + size_bytes / rate
        await asyncio.sleep(self._due_at - now)
