"""What this front has served: counts, and the gaps between tokens. No I/O."""

from bisect import bisect_left
from collections import Counter, deque
from typing import Any

WINDOW_S = 30
# Upper bounds, four to a doubling, from 1 ms to 65 s. A last bucket takes whatever is longer.
GAP_BOUNDS_S = [round(2 ** (step / 4) / 1000, 6) for step in range(65)]


class Traffic:
    def __init__(self) -> None:
        self.outcomes: Counter[str] = Counter()  # "completed", "replayed", "hung_up" or an error's code.
        self.tokens = 0
        self.moves = 0
        self.gap_counts = [0] * (len(GAP_BOUNDS_S) + 1)
        self.gap_sum_s = 0.0
        self._history = deque([(0, self.gap_counts.copy())], maxlen=WINDOW_S)

    def add_gap(self, gap_s: float) -> None:
        self.gap_counts[bisect_left(GAP_BOUNDS_S, gap_s)] += 1
        self.gap_sum_s += gap_s

    def tick(self) -> None:
        """Call once a second."""
        self._history.append((self.tokens, self.gap_counts.copy()))

    def window(self) -> dict[str, Any]:
        """The last half minute. Counts add up across fronts, which percentiles would not."""
        tokens, gap_counts = self._history[0]
        return {
            "tokens_per_s": (self.tokens - tokens) / len(self._history),
            "gap_bounds_s": GAP_BOUNDS_S,
            "gap_counts": [now - then for now, then in zip(self.gap_counts, gap_counts, strict=True)],
        }
