"""The time by all coordinators' clocks, so that one wrong clock ends and deletes nothing.

A lone coordinator believes its clock while the kernel calls it synchronised. A date counts only if the clock
is believed now, and was when it gave that date. Otherwise only time that is known to have passed counts.
"""

import asyncio
import ctypes
import math
import statistics
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from shoal.front.engines.gossip import coordinator_of
from shoal.front.jobs.records import File, Job, Name, QueueEntry, Uptime

KEPT_S = 3600.0  # How long a silent coordinator's clock still counts.
SET_BACK_S, JITTER_S = 3.0, 1.0
FIT_TICKS, MOST_TICKS = 3, 30  # A front that has heard no other coordinator by then is alone.
RUNNING_LAG_S = 200.0  # Of the running time as read: its rounding, its cache and two sweeps.

Dated = Job | QueueEntry | File

_TIMEX_BYTES, _TIME_ERROR = 512, 5  # More than a `struct timex` has anywhere, and the state "unsynchronised".
_adjtimex = ctypes.CDLL(None)["ntp_adjtime" if sys.platform == "darwin" else "adjtimex"]


def is_synchronised() -> bool:
    """With no mode set, the call only reads. Setting the clock by hand ends this state."""
    return bool(0 <= _adjtimex(ctypes.create_string_buffer(_TIMEX_BYTES)) < _TIME_ERROR)


def _read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def _boot() -> str:
    """Uptimes compare only under one name. A container's time namespace may shift them within a boot."""
    boot = _read("/proc/sys/kernel/random/boot_id")[:18]
    shift = _read("/proc/self/timens_offsets").split()[1:2]
    return "+".join([boot, *shift]) if boot and shift != ["0"] else boot


def _ahead_s(reading: tuple[float, float], earlier: tuple[float, float]) -> float:
    return (reading[0] - earlier[0]) - (reading[1] - earlier[1])


class Clock:
    def __init__(self, front: str, minute: Callable[[], int] = int) -> None:
        """`minute` gives the cluster's running time, as last read."""
        self.is_sure = asyncio.Event()  # It has heard the others, if there are any.
        self._own, self._boot = coordinator_of(front), _boot()
        self._others: dict[str, tuple[float, float]] = {}  # Each one's last reading, and when it came.
        self._doubted: dict[str, tuple[float, float]] = {}  # The same, of one that seems set back.
        self._ticks = self._fit_ticks = 0
        self._minute = minute
        self._seen_s: dict[Name, float] = {}  # Since when this process has known of each open job.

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

    def tick(self, is_fit: bool, open_jobs: Iterable[Name] = ()) -> None:
        now_s = time.monotonic()
        self._seen_s = {name: self._seen_s.get(name, now_s) for name in open_jobs}
        self._ticks, self._fit_ticks = self._ticks + 1, self._fit_ticks + is_fit
        if self._fit_ticks >= FIT_TICKS or self._ticks >= MOST_TICKS:
            self.is_sure.set()

    def own(self) -> float:
        return time.time()

    def now(self) -> float:
        """For what begins now. Most clocks have not passed this time."""
        return statistics.median_high(self._readings())

    def earliest(self) -> float:
        """For what ends. Most clocks have reached this time."""
        return statistics.median_low(self._readings())

    def uptime_in(self, wait_s: float) -> Uptime:
        """Call it with `now`, soon after `Requester.set_clock`."""
        running_s = 60 * self._minute() + RUNNING_LAG_S
        return Uptime(self._own_boot, time.monotonic(), self.is_believed, running_s).after(wait_s)

    @property
    def is_alone(self) -> bool:
        return len(self._readings()) == 1

    @property
    def is_believed(self) -> bool:
        return not self.is_alone or is_synchronised()

    def is_of_this_boot(self, due: Uptime | None) -> bool:
        return bool(due and self._boot and due.boot == self._own_boot)

    def left_s(self, job: Dated) -> float:
        """Never too little."""
        by_clock_s, due, now_s = job.ends_s - self.earliest(), job.due, time.monotonic()
        by_uptime_s = due.at_s - now_s if due and self.is_of_this_boot(due) else math.inf
        if self.is_believed and (not due or due.was_clock_believed):
            return min(by_clock_s, by_uptime_s)
        if by_uptime_s < math.inf:
            return by_uptime_s
        span_s = job.ends_s - job.created_s
        if due and due.boot == self._own_boot and due.at_s - now_s <= span_s:  # Boots have no names here.
            return max(by_clock_s, due.at_s - now_s)
        by_sight_s = span_s - (now_s - self._seen_s.get(job.name, now_s))
        by_running_s = due.running_s - 60 * self._minute() if due and due.running_s else math.inf
        return max(by_clock_s, min(by_sight_s, by_running_s))

    def is_before(self, date_s: float, of: Job | File) -> bool:
        """For a sweep that has passed that date. Without the running time, it might wait for ever."""
        return bool(of.due and of.due.running_s) and self.left_s(of) + date_s - of.ends_s > 0

    @property
    def _own_boot(self) -> str:
        return f"{self._boot} {self._own}"

    def _readings(self) -> list[float]:
        ages = [(its_s, time.monotonic() - heard_s) for its_s, heard_s in self._others.values()]
        return [self.own(), *(its_s + age_s for its_s, age_s in ages if age_s < KEPT_S)]
