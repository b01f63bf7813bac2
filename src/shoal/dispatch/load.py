"""How loaded a dispatcher is: the one monitor of its cores, and of the frames that queue for it.

It gives four levels, each from 0 to 1, and each rule against overload follows one of them.
"""

from array import array
from collections.abc import Callable, Iterable
from math import inf

import numpy as np

from shoal.dispatch.rules import Rules
from shoal.process.starvation import Starvation


class Trips:
    """Of one engine's bundles. They queued for their trip less the quickest, so clocks need not agree."""

    def __init__(self) -> None:
        self.recent_s = array("d")  # Since the last review.
        self.quickest_s = inf


class _Wait:
    def __init__(self, onset_rows: float, gain: float) -> None:
        self.mean_s = 0.0  # Lately.
        self._onset_rows, self._gain = onset_rows, gain
        self._frames, self._frames_s = 0, 0.0

    def add(self, waited_s: float, frames: int) -> None:
        self._frames += frames
        self._frames_s += frames * waited_s

    def review(self, row_s: float) -> float:
        """0 until frames wait for so much of an idle row's time, and 1 at twice that."""
        self.mean_s += self._gain * (self._frames_s / max(self._frames, 1) - self.mean_s)
        self._frames, self._frames_s = 0, 0.0
        return min(max(self.mean_s / (self._onset_rows * row_s or inf) - 1, 0.0), 1.0)


class Load:
    def __init__(self, rules: Rules, cpu_clock: Callable[[], float] = float) -> None:
        self.crowding = 0.0  # Engines' frames queue in the network. Answers then wait for each other.
        self.behind = 0.0  # Frames lie unread here. Fewer rows are then placed at once.
        self.sharing = 0.0  # Either of those. Rows then share calls.
        self.strain = 0.0  # They queue anywhere, or a core is filling. Batches and steps then grow.
        self.busy = 0.0  # The share of a core that it uses, or that its busiest child does.
        self.carriers_busy = self.porters_busy = 0.0
        self.starvation = Starvation()
        self._network = _Wait(rules.queueing_delay_rows, rules.queueing_delay_gain)
        self._anywhere = _Wait(rules.overload_rows, rules.queueing_delay_gain)
        self._unread = _Wait(rules.behind_rows, rules.behind_gain)
        self._rules, self._cpu_clock, self._cpu_s, self._reviewed_at = rules, cpu_clock, cpu_clock(), 0.0

    @property
    def queue_s(self) -> float:
        """How long engines' frames have lately waited for it, or on their way."""
        return self._anywhere.mean_s

    def on_late(self, frames: int, late_s: float) -> None:
        most_s = self._rules.longest_lag_s
        self._unread.add(late_s if late_s < most_s else most_s, frames)

    def review(self, engines: Iterable[Trips], row_s: float, now: float) -> None:
        """`row_s` is what an idle row takes."""
        rules = self._rules
        for trips in engines:
            self._add_trips(trips)
        cpu_s, elapsed_s = self._cpu_clock(), now - self._reviewed_at
        own = (cpu_s - self._cpu_s) / max(elapsed_s, rules.tick_s)
        share = min(max(own, self.carriers_busy, self.porters_busy), 1.0)
        self.busy += elapsed_s / (elapsed_s + rules.round_s) * (share - self.busy)
        self._cpu_s, self._reviewed_at = cpu_s, now
        self.crowding = self._network.review(row_s)
        # No wait counts for over `longest_lag_s`, so slow devices would put the level out of reach.
        slowest_row_s = rules.longest_lag_s / (4 * rules.behind_rows)
        self.behind = self._unread.review(min(max(row_s, rules.least_unit_s), slowest_row_s))
        self.sharing = max(self.crowding, self.behind)
        filling = float(np.interp(self.busy, rules.straining_busy, (0, 1)))
        # Bundles that are sent again have no times, and a standby may get only those.
        self.strain = max(filling, self._anywhere.review(row_s), self.behind)

    def _add_trips(self, trips: Trips) -> None:
        rules = self._rules
        if trips.recent_s:
            trips_s, trips.recent_s = np.frombuffer(trips.recent_s), array("d")
            trips.quickest_s = min(trips.quickest_s, float(trips_s.min()))
            queued_s = float(np.minimum(trips_s - trips.quickest_s, 2 * rules.least_unit_s).mean())
            self._anywhere.add(queued_s, len(trips_s))
            if not 0 <= trips.quickest_s < rules.next_door_s:  # Or it is on this machine.
                self._network.add(queued_s, len(trips_s))
        trips.quickest_s += rules.clock_drift * rules.review_s
