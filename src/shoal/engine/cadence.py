"""Keeps the timing of proofs out of the gaps between tokens.

A token whose sums came ahead of their proofs is checked some time after it is sampled, and that
time varies. Releasing each token a steady delay after its sampling, long enough for nearly every
check, costs a reply that delay once. A token is never released before its check, however late.
"""

from collections import deque

SAMPLES = 1024
QUANTILE = 0.995
LONGEST_DELAY_S = 1.0
STEP_S = 0.005  # A running chat's delay changes by at most this much a token.


class Cadence:
    def __init__(self) -> None:
        self.delay_s = 0.0
        self._lags_s: deque[float] = deque(maxlen=SAMPLES)

    def observe(self, lag_s: float) -> None:
        """From a token's sampling to its last check."""
        self._lags_s.append(lag_s)

    def review(self) -> None:
        if self._lags_s:
            self.delay_s = min(sorted(self._lags_s)[int(QUANTILE * len(self._lags_s))], LONGEST_DELAY_S)

    def next_delay_s(self, last_s: float | None) -> float:
        return self.delay_s if last_s is None else min(max(self.delay_s, last_s - STEP_S), last_s + STEP_S)
