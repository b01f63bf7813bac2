"""Keeps the uneven timing of proofs and hedges out of the gaps between tokens.

A token whose sums came ahead of their proofs has to wait for its check, and that time varies. So each
is held a steady delay after its sampling, long enough for nearly every check. The delay doubles as a
buffer: a token that was sampled late leaves sooner, and the following ones make that up. A reply pays
the delay once. A token is never released before its check, however late.
"""

from collections import deque

import numpy as np

SAMPLES = 1024
QUANTILE = 0.995
LONGEST_DELAY_S = 1.0
# In standard deviations of a stride: the buffer, and how much longer than the mean a gap is while that fills.
BUFFER, STRETCH = 5.0, 0.5
RISE = 0.05  # Each review. The buffer hides slow spells of a second or two, so gaps follow only longer ones.


class Cadence:
    def __init__(self) -> None:
        self.delay_s = 0.0
        self.lags_s: deque[float] = deque(maxlen=SAMPLES)  # From a token's sampling to its last check.
        self.strides_s: deque[float] = deque(maxlen=SAMPLES)  # From one sampling to a chat's next.
        self._longest_gap_s = 0.0

    def review(self) -> None:
        if self.lags_s and self.strides_s:
            lag_s, strides_s = sorted(self.lags_s)[int(QUANTILE * len(self.lags_s))], np.array(self.strides_s)
            strides_s = strides_s.clip(max=2 * np.median(strides_s))  # A fault's pause is no jitter.
            mean_s, deviation_s = float(strides_s.mean()), float(strides_s.std())
            # Tokens that need not wait for a check are not held for the buffer's sake.
            self.delay_s = min(lag_s + BUFFER * deviation_s, LONGEST_DELAY_S) if lag_s else 0.0
            gap_s, last_s = mean_s + STRETCH * deviation_s, self._longest_gap_s
            self._longest_gap_s = last_s + RISE * (gap_s - last_s) if 0 < last_s < gap_s else gap_s

    def release_at(self, sampled_at: float, last_released_at: float) -> float:
        return min(sampled_at + self.delay_s, last_released_at + self._longest_gap_s)
