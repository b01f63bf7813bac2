"""How strained the dispatcher and its network are. Their time goes on frames, however few rows those have."""

from collections.abc import Callable
from math import exp, inf

from shoal.dispatch.rules import Rules

LAG_MEMORY_S = 0.05
SHARE_MEMORY_S = 1.0
QUEUE_MEMORY_FRAMES = 2000
CLOCK_DRIFT = 2e-4  # Seconds a second, between two machines.


class Transit:
    """How long one engine's frames queue: their trip, less the quickest. The two clocks need not agree."""

    def __init__(self) -> None:
        self.quickest_s, self._at = inf, 0.0

    def queued_s(self, sent_at: float, now: float) -> float:
        trip_s = now - sent_at
        self.quickest_s = min(self.quickest_s + CLOCK_DRIFT * (now - self._at), trip_s)
        self._at = now
        return trip_s - self.quickest_s


class Strain:
    def __init__(self, cpu_clock: Callable[[], float], rules: Rules) -> None:
        self.lag_s = 0.0  # How late its timers run.
        self.queued_s = 0.0  # How long an engine's frame queues before it is read.
        self.share = 0.0  # Of its time that it is busy.
        self.thrift = 1.0  # How many times larger calls should be than they would best be for the devices.
        self._cpu_clock, self._rules = cpu_clock, rules
        self._cpu_s, self._measured_at = cpu_clock(), 0.0

    def on_tick(self, late_s: float, elapsed_s: float) -> None:
        weight = elapsed_s / (elapsed_s + LAG_MEMORY_S)
        self.lag_s += weight * (min(max(late_s, 0.0), LAG_MEMORY_S) - self.lag_s)

    def on_transit(self, queued_s: float) -> None:
        self.queued_s += (min(queued_s, LAG_MEMORY_S) - self.queued_s) / QUEUE_MEMORY_FRAMES

    def measure(self, now: float) -> None:
        rules, cpu_s, elapsed_s = self._rules, self._cpu_clock(), now - self._measured_at
        # A process that waits for a core is as strained as one that uses it up.
        waiting = 1 - 2 * rules.tick_s / max(self.lag_s, 2 * rules.tick_s)
        share = min(max((cpu_s - self._cpu_s) / max(elapsed_s, rules.tick_s), waiting), 1.0)
        self.share += (1 - exp(-elapsed_s / SHARE_MEMORY_S)) * (share - self.share)
        self._cpu_s, self._measured_at = cpu_s, now
        self.thrift = min(max((1 - rules.easy_share) / max(1 - self.share, 0.01), 1.0), rules.most_thrift)
