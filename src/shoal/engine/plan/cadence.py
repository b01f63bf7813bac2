"""Keeps the uneven timing of proofs, hedges and drafts out of the gaps between tokens.

Each token is held a steady delay after its sampling, long enough for nearly every check. The delay doubles
as a buffer: a token that was sampled late leaves sooner, and the following ones make that up. A first token
waits only as long as checks take, and slightly longer gaps then fill the buffer. A stride is the time of
one pass, and a burst the tokens that it yields.

Once a reply's last token is checked, the buffer has nothing left to hide, and empties quickly.
"""

import math
import statistics
from bisect import bisect_left
from collections import deque

import numpy as np
from numpy.typing import NDArray

from shoal.engine.chat import Chat
from shoal.engine.rules import FADING, LEAST_SAMPLES, MOST_SAMPLES, PAUSE_STRIDES, Rules


class Recent:
    """The last samples of some duration."""

    def __init__(self) -> None:
        self._times: deque[float] = deque(maxlen=MOST_SAMPLES)
        self._samples: deque[float] = deque(maxlen=MOST_SAMPLES)

    def add(self, sample_s: float, now: float) -> None:
        self._times.append(now)
        self._samples.append(sample_s)

    def drop_before(self, time: float) -> None:
        while len(self._times) > LEAST_SAMPLES and self._times[0] < time:
            self._times.popleft()
            self._samples.popleft()

    def median_since(self, time: float) -> float:
        count = max(len(self._times) - bisect_left(self._times, time), LEAST_SAMPLES)
        return statistics.median(list(self._samples)[-count:] or [0.0])

    def sorted(self) -> NDArray[np.float64]:
        return np.sort(np.fromiter(self._samples or [0.0], np.float64))


def quantile(ordered: NDArray[np.float64], share: float) -> float:
    return float(ordered[int(share * len(ordered))])


class Cadence:
    def __init__(self, rules: Rules) -> None:
        self.lags = Recent()  # From a token's sampling to its last check.
        self.strides = Recent()
        self.unpaced_gaps = Recent()  # Between the checks of a chat's tokens.
        self.stride_s = 0.0  # The median of the latest.
        self.delay_s = self.first_delay_s = 0.0  # Without drafts.
        self.mean_burst = 1.0
        self._rules = rules
        self._bursts = 0
        self._long_stride_s = 0.0
        self._stretch = 0.0  # More, while the buffer is too small for the checks.
        self._gaps = self._late_gaps = 0

    def add_stride(self, chat: Chat, stride_s: float, burst: int, now: float) -> float:
        """Returns how long it counts as."""
        stride_s = min(stride_s, PAUSE_STRIDES * self.stride_s or stride_s)
        self.strides.add(stride_s, now)
        chat.timing.last_gap_s = stride_s / burst
        burst = min(burst, self._rules.most_drafts + 1)
        weight = 1 / LEAST_SAMPLES
        chat.timing.mean_burst += max(weight, 1 / (self._bursts + 1)) * (burst - chat.timing.mean_burst)
        self._bursts += 1
        self.mean_burst += max(weight / 8, 1 / self._bursts) * (burst - self.mean_burst)
        return stride_s

    def add_gap(self, chat: Chat, was_held: bool, now: float) -> None:
        self._gaps += 1
        self._late_gaps += not was_held and now - chat.timing.released_at > self._longest_gap_s(chat)

    def review(self, now: float) -> None:
        rules = self._rules
        for recent in self.lags, self.strides, self.unpaced_gaps:
            recent.drop_before(now - MOST_SAMPLES / 4 * self.stride_s)
        lags_s, strides_s = self.lags.sorted(), self.strides.sorted()
        self.stride_s = self.strides.median_since(now - 2 * self.stride_s)
        # A fault's pause is no jitter.
        strides_s = strides_s.clip(max=2 * quantile(strides_s, 0.5))
        lags_s = lags_s.clip(max=3 * quantile(lags_s, 0.5) + self.stride_s)
        lag_s, deviation_s = quantile(lags_s, rules.checked_quantile), float(strides_s.std())
        # Tokens that need not wait for a check are not held for the buffer's sake.
        buffer_s = rules.buffer_deviations * deviation_s if lag_s else 0.0
        self.delay_s = min(lag_s + buffer_s, 2 * rules.longest_first_delay_s)
        self.first_delay_s = min(lag_s, rules.longest_first_delay_s)
        long_s, last_s = float(strides_s.mean()) + rules.stretch_deviations * deviation_s, self._long_stride_s
        # The buffer hides short slow spells, so gaps follow only longer ones.
        self._long_stride_s = long_s - FADING * (long_s - last_s) if 0 < last_s < long_s else long_s
        # Where over 1% of gaps are late, a slower pace has the shorter p99. One stall moves it little.
        excess = min((self._late_gaps - self._gaps / 100) / max(self._gaps, LEAST_SAMPLES), 0.1)
        self._stretch = min(
            max(rules.stretch_memory * self._stretch + rules.most_stretch * excess, 0.0), rules.most_stretch
        )
        self._gaps = self._late_gaps = 0

    def release_at(self, chat: Chat, is_complete: bool) -> float:
        """When its next token should leave. `is_complete`: all of its tokens are checked."""
        rules, tape = self._rules, chat.tape
        if not rules.paced:
            return -math.inf
        last_at = chat.timing.released_at
        usual_gap_s = min(
            self.stride_s / chat.timing.mean_burst, chat.timing.last_gap_s, rules.longest_first_delay_s
        )
        haste = rules.ending_haste if is_complete else 2
        soonest = -math.inf if last_at == math.inf else last_at + usual_gap_s / haste
        if is_complete:
            return soonest
        burstiness = min(chat.timing.mean_burst - 1, 1)
        burst_s = burstiness * min(self.stride_s, rules.longest_stride_s)
        if last_at == math.inf:
            delay_s = self.first_delay_s + rules.first_burst_strides * burst_s
        else:
            delay_s = self.delay_s + rules.burst_strides * burst_s
        sampled_at = tape.sampled_at[tape.released - tape.prompt_tokens]
        return max(soonest, min(sampled_at + delay_s, last_at + self._longest_gap_s(chat)))

    def _longest_gap_s(self, chat: Chat) -> float:
        stretch = 1 + self._stretch + min(chat.timing.mean_burst - 1, 1) * self._rules.burst_stretch
        return self._long_stride_s * stretch / chat.timing.mean_burst
