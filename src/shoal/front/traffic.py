"""What this front has served: counts, first tokens and the gaps between tokens. No I/O."""

import itertools
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

WINDOW_S = 30
# Upper bounds, four to a doubling, from 1 ms. A last bucket takes whatever is longer.
FIRST_TOKEN_BOUNDS_S = [round(2 ** (step / 4) / 1000, 6) for step in range(81)]  # To 17 minutes.
GAP_BOUNDS_S = FIRST_TOKEN_BOUNDS_S[:65]  # To 65 s.


class Histogram:
    def __init__(self, bounds_s: list[float]) -> None:
        self.bounds_s = bounds_s
        self.counts = [0] * (len(bounds_s) + 1)
        self.sum_s = 0.0

    def add(self, time_s: float) -> None:
        self.counts[bisect_left(self.bounds_s, time_s)] += 1
        self.sum_s += time_s


def percentile(bounds_s: list[float], counts: Iterable[list[int]], share: float) -> float | None:
    """Of several histograms together, as the upper bound of its bucket."""
    reached = list(itertools.accumulate(map(sum, zip(*counts, strict=True))))
    if not reached[-1]:
        return None
    return bounds_s[min(bisect_left(reached, share * reached[-1]), len(bounds_s) - 1)]


class RecentTraffic(msgspec.Struct, frozen=True):
    """The last half minute. Counts add up across fronts, which percentiles would not."""

    tokens_per_s: float
    work_tokens_per_s: float  # Of the whole cluster.
    gap_counts: list[int]
    first_token_counts: list[int]
    stuck: dict[str, int] = {}  # By slice, the chats that wait for it to have a holder.
    outcomes: list[str] = []  # The names of all that it has had.


class _Totals(NamedTuple):
    tokens: int
    work_tokens: int
    gap_counts: list[int]
    first_token_counts: list[int]


class Traffic:
    def __init__(self) -> None:
        self.outcomes: Counter[str] = Counter()  # "completed", "replayed", "hung_up" or an error's code.
        self.tokens = 0
        self.moves = 0
        self.stuck: Counter[str] = Counter()
        self.gaps, self.first_tokens = Histogram(GAP_BOUNDS_S), Histogram(FIRST_TOKEN_BOUNDS_S)
        self._history: deque[_Totals] = deque(maxlen=WINDOW_S)
        self.tick(0)

    def tick(self, work_tokens: int) -> None:
        """Call once a second."""
        counts = self.gaps.counts.copy(), self.first_tokens.counts.copy()
        self._history.append(_Totals(self.tokens, work_tokens, *counts))

    def window(self) -> RecentTraffic:
        then, seconds = self._history[0], len(self._history)
        return RecentTraffic(
            (self.tokens - then.tokens) / seconds,
            max(self._history[-1].work_tokens - then.work_tokens, 0) / max(seconds - 1, 1),
            _since(self.gaps.counts, then.gap_counts),
            _since(self.first_tokens.counts, then.first_token_counts),
            dict(self.stuck),
            list(self.outcomes),
        )


def _since(counts: list[int], earlier: list[int]) -> list[int]:
    return [now - then for now, then in zip(counts, earlier, strict=True)]
