"""Keeps the uneven timing of proofs, hedges and drafts out of the gaps between tokens.

A first token waits as long as nearly any check takes. Later ones leave at one steady pace, a little slower
than they are made, so a buffer builds up through the reply, and hides slow spells. The pace slows further
only while too many tokens are late. A decode is one pass of a reply, and a burst the tokens that it yields.

A reply's lead is how long its reader could go on if no more tokens were sampled. The shortest leads set the
p99 gap, so drafting favours those. Only a lead's rank counts, which needs no tuning to a depth or a load.

Once a reply's last token is checked, the buffer has nothing left to hide, and empties quickly.
"""

import math
import statistics
from bisect import bisect_left
from collections import deque

import numpy as np
from numpy.typing import NDArray

from shoal.engine.chat import Chat
from shoal.engine.rules import LEAST_SAMPLES, MOST_SAMPLES, PAUSE_DECODES, Rules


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
        self.decodes = Recent()
        self.unpaced_gaps = Recent()  # Between the checks of a chat's tokens.
        self.decode_s = 0.0  # The median of the latest.
        self.delay_s = self.first_delay_s = 0.0  # The longest hold, and a first token's, without drafts.
        self.mean_burst = 1.0
        self._rules = rules
        self._bursts = 0
        self._leads_s = deque([0.0], maxlen=MOST_SAMPLES)
        self._sorted_leads_s = [0.0]
        self._made_gap_s = 0.0  # Between the samplings of a reply's tokens, on average.
        self._stretch = 0.0  # Of the pace. Below 0, it is credit from a time when no token was late.
        self._gaps = self._late_gaps = 0

    def add_decode(self, chat: Chat, decode_s: float, burst: int, now: float) -> float:
        """Returns how long it counts as. Passes that one freeze held up must not raise each other's limit."""
        decode_s = min(decode_s, PAUSE_DECODES * chat.timing.usual_decode_s or decode_s)
        self.decodes.add(decode_s, now)
        chat.timing.last_gap_s = decode_s / burst
        burst = min(burst, self._rules.most_drafts + 1)
        weight = 1 / LEAST_SAMPLES
        chat.timing.mean_burst += max(weight, 1 / (self._bursts + 1)) * (burst - chat.timing.mean_burst)
        self._bursts += 1
        self.mean_burst += max(1 / MOST_SAMPLES, 1 / self._bursts) * (burst - self.mean_burst)
        return decode_s

    def add_gap(self, chat: Chat, was_held: bool, now: float) -> None:
        self._gaps += 1
        if not was_held and now - chat.timing.released_at > self._pace_s(chat):
            self._late_gaps += 1

    def review(self, now: float) -> None:
        rules = self._rules
        for recent in self.lags, self.decodes, self.unpaced_gaps:
            recent.drop_before(now - MOST_SAMPLES / 4 * self.decode_s)
        lags_s, decodes_s = self.lags.sorted(), self.decodes.sorted()
        self.decode_s = self.decodes.median_since(now - 2 * self.decode_s)
        # A fault's pause is no jitter.
        mean_s = float(decodes_s.clip(max=2 * quantile(decodes_s, 0.5)).mean())
        lag_s = min(quantile(lags_s, rules.checked_quantile), 3 * quantile(lags_s, 0.5) + self.decode_s)
        self.first_delay_s = min(lag_s, rules.longest_first_delay_s)
        # Tokens that need not wait for a check are not held for the buffer's sake.
        buffer_s = rules.buffer_decodes * self.decode_s if lag_s else 0.0
        self.delay_s = min(lag_s + buffer_s, 2 * rules.longest_first_delay_s)
        self._follow(mean_s / self.mean_burst)
        self._review_stretch()
        self._sorted_leads_s = sorted(self._leads_s)

    def _follow(self, gap_s: float) -> None:
        """The buffer hides a short spell, so the pace follows only a long or a large change."""
        rules, last_s = self._rules, self._made_gap_s or gap_s
        steady_s = gap_s + rules.pace_memory * (last_s - gap_s)
        self._made_gap_s = min(max(steady_s, gap_s / rules.pace_range), gap_s * rules.pace_range)
        # Late tokens have already stretched the pace for this slowing, which must not count twice.
        if self._stretch > 0 and self._made_gap_s > last_s:
            self._stretch = max((1 + self._stretch) * last_s / self._made_gap_s - 1, 0.0)

    def _review_stretch(self) -> None:
        """Where over 1% of gaps are late, a slower pace has the shorter p99. One stall moves it little."""
        rules = self._rules
        excess = (self._late_gaps - rules.late_share * self._gaps) / max(self._gaps, LEAST_SAMPLES)
        stretch = rules.stretch_memory * self._stretch + rules.stretch_gain * min(excess, 0.1)
        self._stretch = min(max(stretch, -rules.stretch_credit), rules.most_stretch)
        self._gaps = self._late_gaps = 0

    def release_at(self, chat: Chat, is_complete: bool) -> float:
        """When its next token should leave. `is_complete`: all of its tokens are checked."""
        rules = self._rules
        if not rules.paced:
            return -math.inf
        last_at = chat.timing.released_at
        usual_gap_s = min(
            self.decode_s / chat.timing.mean_burst, chat.timing.last_gap_s, rules.longest_first_delay_s
        )
        haste = rules.ending_haste if is_complete else 2
        soonest = -math.inf if last_at == math.inf else last_at + usual_gap_s / haste
        if is_complete:
            return soonest
        return max(soonest, self._paced_at(chat))

    def rank_lead(self, chat: Chat, now: float) -> float:
        """The share of recent decodes that began with a shorter lead. It is below 1."""
        token_buffer, lead_s = chat.token_buffer, 0.0
        if held := token_buffer.sampled - token_buffer.released:
            lead_s = max(self._paced_at(chat) - now, 0.0) + held * self._pace_s(chat)
        self._leads_s.append(lead_s)
        return bisect_left(self._sorted_leads_s, lead_s) / (len(self._sorted_leads_s) + 1)

    def _paced_at(self, chat: Chat) -> float:
        rules, token_buffer, last_at = self._rules, chat.token_buffer, chat.timing.released_at
        burstiness = min(chat.timing.mean_burst - 1, 1)
        burst_s = burstiness * min(self.decode_s, rules.longest_decode_s)
        if last_at == math.inf:
            delay_s = self.first_delay_s + rules.first_burst_decodes * burst_s
        else:
            delay_s = self.delay_s + rules.burst_decodes * burst_s
        sampled_at = token_buffer.sampled_at[token_buffer.released - token_buffer.prompt_tokens]
        return min(sampled_at + delay_s, last_at + self._pace_s(chat))

    def _pace_s(self, chat: Chat) -> float:
        """A chat's drafts are taken to do as well as the others', unless its record is clearly different."""
        rules, own_gain = self._rules, chat.timing.mean_burst - 1
        gain = min(max(self.mean_burst - 1, own_gain / rules.pace_range), own_gain * rules.pace_range)
        stretch = rules.least_stretch + max(self._stretch, 0.0) + min(gain, 1) * rules.burst_stretch
        return self._made_gap_s * (1 + stretch) * self.mean_burst / (1 + gain)
