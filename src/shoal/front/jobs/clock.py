"""The time by all coordinators' clocks, so that one wrong clock ends and deletes nothing."""

import asyncio
import statistics
import time

from shoal.front.engines.gossip import coordinator_of

KEPT_S = 3600.0  # How long a silent coordinator's clock still counts.
FIT_TICKS, MOST_TICKS = 3, 30  # A front that has heard no other coordinator by then is alone.


class Clock:
    def __init__(self, front: str) -> None:
        self.is_sure = asyncio.Event()  # It has heard the others, if there are any.
        self._own = coordinator_of(front)
        self._others: dict[str, tuple[float, float]] = {}  # Each one's last reading, and when it came.
        self._ticks = self._fit_ticks = 0

    def hear(self, front: str, its_s: float) -> None:
        if coordinator_of(front) != self._own:
            self._others[coordinator_of(front)] = its_s, time.monotonic()
            self.is_sure.set()

    def tick(self, is_fit: bool) -> None:
        self._ticks, self._fit_ticks = self._ticks + 1, self._fit_ticks + is_fit
        if self._fit_ticks >= FIT_TICKS or self._ticks >= MOST_TICKS:
            self.is_sure.set()

    def own(self) -> float:
        return time.time()

    def now(self) -> float:
        """For what begins now. It is this machine's time, unless most are ahead of that, or behind it."""
        readings = self._readings()
        return min(max(self.own(), statistics.median_low(readings)), statistics.median_high(readings))

    def earliest(self) -> float:
        """For what ends. Most clocks have reached this time."""
        return statistics.median_low(self._readings())

    def _readings(self) -> list[float]:
        ages = [(its_s, time.monotonic() - heard_s) for its_s, heard_s in self._others.values()]
        return [self.own(), *(its_s + age_s for its_s, age_s in ages if age_s < KEPT_S)]
