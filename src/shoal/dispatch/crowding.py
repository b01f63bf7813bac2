"""How long engines' frames queue on their way here: their trip, less the quickest. Clocks need not agree."""

from collections.abc import Hashable
from math import inf

from shoal.dispatch.rules import Rules


class Queueing:
    def __init__(self, onset_rows: float, gain: float) -> None:
        self.level = 0.0  # 0 until frames queue for so much of an idle row's time, and 1 at twice that.
        self._onset_rows, self._gain = onset_rows, gain
        self._frames, self._frames_s, self._mean_s = 0, 0.0, 0.0

    def add(self, queued_s: float, frames: int = 1) -> None:
        self._frames += frames
        self._frames_s += frames * queued_s

    def review(self, row_s: float) -> None:
        self._mean_s += self._gain * (self._frames_s / max(self._frames, 1) - self._mean_s)
        self._frames, self._frames_s = 0, 0.0
        self.level = min(max(self._mean_s / (self._onset_rows * row_s or inf) - 1, 0.0), 1.0)


class Crowding:
    def __init__(self, rules: Rules) -> None:
        # In the network, which frames from this machine can't tell of; and there or before this process.
        self.network = Queueing(rules.crowding_rows, rules.crowding_gain)
        self.anywhere = Queueing(rules.strain_rows, rules.crowding_gain)
        self.quickest_s: dict[Hashable, float] = {}  # By engine.
        self._rules, self._most_s = rules, 2 * rules.least_unit_s

    def on_trip(self, engine: Hashable, trip_s: float) -> None:
        quickest_s = self.quickest_s.get(engine, inf)
        if trip_s < quickest_s:
            quickest_s = self.quickest_s[engine] = trip_s
        if (queued_s := trip_s - quickest_s) > self._most_s:
            queued_s = self._most_s
        self.anywhere.add(queued_s)
        if not 0 <= quickest_s < self._rules.next_door_s:
            self.network.add(queued_s)

    def review(self, row_s: float) -> None:
        """`row_s` is what an idle row takes."""
        self.anywhere.review(row_s)
        self.network.review(row_s)
        for engine in self.quickest_s:
            self.quickest_s[engine] += self._rules.clock_drift * self._rules.review_s
