"""How replies have fared on each route. journal/routes-by-time.md has the figures.

Starvation and late echoes say that a dispatcher is hindered, but not that its standby would do better.
"""

from collections import defaultdict
from collections.abc import Mapping
from math import exp, log
from statistics import fmean, median_low

from shoal.engine.rules import LEAST_SAMPLES

MEMORY_S = 20.0  # Of a route that is not in use. So it is tried again, and the worse it was, the later.

Place = tuple[str, int]  # A dispatcher and a cell.


class Lateness:
    """A route's time over the median route's, each counted in its own cell's idle rows."""

    def __init__(self) -> None:
        self._logs = defaultdict[Place, float](float)

    def ratio(self, place: Place, other: Place) -> float:
        return exp(self._logs[place] - self._logs[other])

    def review(
        self, took_s: Mapping[Place, list[float]], idle_s: Mapping[int, float], elapsed_s: float
    ) -> None:
        """With the times of replies' bundles since the last review, and each cell's for an idle row."""
        logs = {
            place: log(mean_s / idle_s[place[1]])
            for place, times_s in took_s.items()
            if idle_s.get(place[1]) and (mean_s := fmean(times_s)) > 0
        }
        usual, left = median_low(logs.values() or [0.0]), exp(-elapsed_s / MEMORY_S)
        for place in self._logs.keys() - logs.keys():
            self._logs[place] *= left
        for place, latest in logs.items():
            weight = 1 - exp(-len(took_s[place]) / LEAST_SAMPLES)
            self._logs[place] += weight * (latest - usual - self._logs[place])
