"""How long engines' frames queue on their way here: their trip, less the quickest. Clocks need not agree."""

from array import array
from collections.abc import Iterable
from math import inf

import numpy as np

from shoal.dispatch.rules import Rules


class Queueing:
    def __init__(self, onset_rows: float, gain: float) -> None:
        self.mean_s = 0.0  # Lately.
        self.level = 0.0  # 0 until frames queue for so much of an idle row's time, and 1 at twice that.
        self._onset_rows, self._gain = onset_rows, gain
        self._frames, self._frames_s = 0, 0.0

    def add(self, queued_s: float, frames: int = 1) -> None:
        self._frames += frames
        self._frames_s += frames * queued_s

    def review(self, row_s: float) -> None:
        self.mean_s += self._gain * (self._frames_s / max(self._frames, 1) - self.mean_s)
        self._frames, self._frames_s = 0, 0.0
        self.level = min(max(self.mean_s / (self._onset_rows * row_s or inf) - 1, 0.0), 1.0)


class Trips:
    """Of one engine's bundles."""

    def __init__(self) -> None:
        self.recent_s = array("d")  # Since the last review.
        self.quickest_s = inf


class QueueingDelay:
    def __init__(self, rules: Rules) -> None:
        # In the network, which frames from this machine can't tell of; and there or before this process.
        self.network = Queueing(rules.queueing_delay_rows, rules.queueing_delay_gain)
        self.anywhere = Queueing(rules.overload_rows, rules.queueing_delay_gain)
        self._rules = rules

    def review(self, engines: Iterable[Trips], row_s: float) -> None:
        """`row_s` is what an idle row takes."""
        rules = self._rules
        for trips in engines:
            if trips.recent_s:
                trips_s, trips.recent_s = np.frombuffer(trips.recent_s), array("d")
                trips.quickest_s = min(trips.quickest_s, float(trips_s.min()))
                queued_s = float(np.minimum(trips_s - trips.quickest_s, 2 * rules.least_unit_s).mean())
                self.anywhere.add(queued_s, len(trips_s))
                if not 0 <= trips.quickest_s < rules.next_door_s:
                    self.network.add(queued_s, len(trips_s))
            trips.quickest_s += rules.clock_drift * rules.review_s
        self.anywhere.review(row_s)
        self.network.review(row_s)
