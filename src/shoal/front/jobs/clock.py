"""The time by all coordinators' clocks, so that one wrong clock ends and deletes nothing."""

import asyncio
import statistics
import time
from pathlib import Path

from shoal.front.engines.gossip import coordinator_of
from shoal.front.jobs.records import Job, Ticket, Uptime

KEPT_S = 3600.0  # How long a silent coordinator's clock still counts.
SET_BACK_S, JITTER_S = 3.0, 1.0
FIT_TICKS, MOST_TICKS = 3, 30  # A front that has heard no other coordinator by then is alone.


def _boot() -> str:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text()[:18]
    except OSError:
        return ""


def _ahead_s(reading: tuple[float, float], earlier: tuple[float, float]) -> float:
    return (reading[0] - earlier[0]) - (reading[1] - earlier[1])


class Clock:
    def __init__(self, front: str) -> None:
        self.is_sure = asyncio.Event()  # It has heard the others, if there are any.
        self._own, self._boot = coordinator_of(front), _boot()
        self._others: dict[str, tuple[float, float]] = {}  # Each one's last reading, and when it came.
        self._doubted: dict[str, tuple[float, float]] = {}  # The same, of one that seems set back.
        self._ticks = self._fit_ticks = 0

    def hear(self, front: str, its_s: float) -> None:
        """News that was held up, as by a pause, shows an earlier time. Only a clock keeps showing it."""
        if (other := coordinator_of(front)) == self._own:
            return
        reading = its_s, time.monotonic()
        if _ahead_s(reading, self._others.get(other, reading)) < -JITTER_S:
            if abs(_ahead_s(reading, self._doubted.setdefault(other, reading))) > JITTER_S:
                self._doubted[other] = reading
            if reading[1] - self._doubted[other][1] < SET_BACK_S:
                return
        self._others[other] = reading
        self._doubted.pop(other, None)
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

    def uptime_in(self, wait_s: float) -> Uptime:
        return Uptime(f"{self._boot} {self._own}", time.monotonic() + wait_s)

    @property
    def is_alone(self) -> bool:
        return len(self._readings()) == 1

    def left_alone_s(self, due: Uptime | None) -> float | None:
        """A lone coordinator has no other's clock to check its own by, but it has its machine's uptime."""
        is_known = due and self._boot and due.boot == self.uptime_in(0).boot and self.is_alone
        return due.at_s - time.monotonic() if due and is_known else None

    def most_left_s(self, job: Job | Ticket) -> float:
        """A lone clock that is ahead looks like time without power, so the uptime must agree with it."""
        left_s, span_s, now = job.ends_s - self.earliest(), job.ends_s - job.created_s, self.uptime_in(0)
        if not self.is_alone:
            return left_s
        if job.due and job.due.boot == now.boot and job.due.at_s - now.at_s <= span_s:
            return max(left_s, job.due.at_s - now.at_s)
        return max(left_s, span_s - now.at_s)  # The job may have come just before this boot.

    def _readings(self) -> list[float]:
        ages = [(its_s, time.monotonic() - heard_s) for its_s, heard_s in self._others.values()]
        return [self.own(), *(its_s + age_s for its_s, age_s in ages if age_s < KEPT_S)]
