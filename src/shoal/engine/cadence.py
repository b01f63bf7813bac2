"""Keeps the uneven timing of proofs and hedges out of the gaps between tokens.

A token whose sums came ahead of their proofs has to wait for its check, and that time varies. So each
is held a steady delay after its sampling, long enough for nearly every check. The delay doubles as a
buffer: a token that was sampled late leaves sooner, and the following ones make that up. A reply pays
the delay once. A token is never released before its check, however late.
"""

import math
from collections import deque

SAMPLES = 1024
QUANTILE = 0.995
LONGEST_DELAY_S = 1.0
# How much longer than the usual stride a gap may be made, to fill the buffer again.
STRETCH = 1.08


class Cadence:
    def __init__(self) -> None:
        self.delay_s = 0.0
        self.lags_s: deque[float] = deque(maxlen=SAMPLES)  # From a token's sampling to its last check.
        self.strides_s: deque[float] = deque(maxlen=SAMPLES)  # From one sampling to a chat's next.
        self._longest_gap_s = math.inf

    def review(self) -> None:
        if self.lags_s and self.strides_s:
            lags_s, strides_s = sorted(self.lags_s), sorted(self.strides_s)
            lag_s, usual_s = _quantile(lags_s, QUANTILE), _quantile(strides_s, 0.5)
            # Tokens that need not wait for a check are not held for their own sake.
            buffer_s = _quantile(strides_s, QUANTILE) - usual_s if lag_s else 0.0
            self.delay_s, self._longest_gap_s = min(lag_s + buffer_s, LONGEST_DELAY_S), STRETCH * usual_s

    def release_at(self, sampled_at: float, last_released_at: float) -> float:
        return min(sampled_at + self.delay_s, last_released_at + self._longest_gap_s)


def _quantile(ordered: list[float], share: float) -> float:
    return ordered[int(share * len(ordered))]
