"""Keeps the uneven timing of proofs, hedges and drafts out of the gaps between tokens.

A first token waits as long as nearly any check takes. Later ones leave at one steady pace, slower than they
are made, so a buffer builds up through the reply, and hides slow spells. That pace is the quickest that would
have kept nearly all recent tokens on time, and leaves a margin for drafts that will fail.
A reply whose buffer is ample goes nearly as fast as it is made.
The slowest engine's pace would set the p99 gap, and each sees few late tokens, so all take the median.
A decode is one pass of a reply, and a burst the tokens that it yields.

A reply's lead is how long its reader could go on if no more tokens were sampled. The shortest leads set the
p99 gap, so drafting favours those. Only a lead's rank counts, which needs no tuning to a depth or a load.

Once a reply's last token is checked, the buffer has nothing left to hide, and empties quickly.
"""

import math
import statistics
from bisect import bisect_left
from collections import deque
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from shoal.engine.chat import Chat
from shoal.engine.plan.needs import Needs, need_s
from shoal.engine.rules import FRESH_S, LEAST_SAMPLES, MOST_SAMPLES, PAUSE_DECODES, Rules
from shoal.wire.chat_messages import Load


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

    def since(self, time: float, not_before: float = -math.inf) -> list[float]:
        """If those are too few, earlier ones count too, as far as they may."""
        first = min(bisect_left(self._times, time), len(self._times) - LEAST_SAMPLES)
        return list(self._samples)[max(first, bisect_left(self._times, not_before)) :] or [0.0]

    def sorted(self) -> NDArray[np.float64]:
        return np.sort(np.fromiter(self._samples or [0.0], np.float64))


def quantile(ordered: NDArray[np.float64], share: float) -> float:
    return float(ordered[int(share * len(ordered))])


def _unevenness(burst: float) -> float:
    """From 0 to 1: how far tokens come in bursts, if a decode yields so many on average."""
    return min(burst - 1, 1)


class Cadence:
    def __init__(self, rules: Rules) -> None:
        self.lags = Recent()  # From a token's sampling to its last check.
        self.decodes = Recent()
        self.unpaced_gaps = Recent()  # Between the checks of a chat's tokens.
        self.decode_s = 0.0  # The median of the latest.
        self.delay_s = self.first_delay_s = 0.0  # The longest hold, and a first token's, without drafts.
        self._first_burst_s = 0.0  # What drafts add to that.
        self.mean_burst = 1.0
        self.pace_s = self._least_pace_s = 0.0
        self.wanted_pace_s = 0.0  # By this engine's own replies.
        self._rules = rules
        self._bursts = 0
        self._leads_s = deque([0.0], maxlen=MOST_SAMPLES)
        self._sorted_leads_s = [0.0]
        self._made_gap_s = 0.0  # Between the samplings of a reply's tokens, on average.
        self._needs = Needs(rules)

    def add_decode(self, chat: Chat, decode_s: float, burst: int, now: float) -> float:
        """Returns how long it counts as. Passes that one freeze held up must not raise each other's limit."""
        decode_s = min(decode_s, PAUSE_DECODES * chat.timing.usual_decode_s or decode_s)
        self.decodes.add(decode_s, now)
        chat.timing.last_gap_s = decode_s / burst
        burst = min(burst, self._rules.most_drafts + 1)
        self._bursts += 1
        self.mean_burst += max(1 / MOST_SAMPLES, 1 / self._bursts) * (burst - self.mean_burst)
        chat.timing.luck += (burst - self.mean_burst - chat.timing.luck) / LEAST_SAMPLES
        return decode_s

    def fresh_decode_s(self, now: float) -> float:
        """It is 0 if there has been none for a while."""
        not_before = now - max(FRESH_S, PAUSE_DECODES * self.decode_s)
        return statistics.median(self.decodes.since(now - 2 * self.decode_s, not_before))

    def add_checks(self, chat: Chat, tokens: int, now: float) -> None:
        """So many more of its reply's tokens are checked."""
        timing, token_buffer = chat.timing, chat.token_buffer
        position, waited_s = token_buffer.checked - tokens, now - timing.checked_at
        for gap_s in ([waited_s] if timing.corners else []) + [0.0] * (tokens - 1):
            self.unpaced_gaps.add(gap_s, now)
        timing.checked_at = now
        if timing.corners and waited_s < PAUSE_DECODES * self.decode_s + self.first_delay_s:
            self._needs.add(need_s(timing.corners, position, now) / self._own_factor(chat), tokens)
        else:  # No pace hides a fault's pause or a move. So the reply counts as one that has just begun.
            sampled_at = token_buffer.sampled_at[position - token_buffer.prompt_tokens]
            timing.corners = [
                (position, max(sampled_at + self._first_hold_s(self._expected_burst(chat)), now))
            ]

    def review(self, now: float, others: Collection[Load] = ()) -> None:
        rules = self._rules
        for recent in self.lags, self.decodes, self.unpaced_gaps:
            recent.drop_before(now - MOST_SAMPLES / 4 * self.decode_s)
        lags_s = self.lags.sorted()
        decodes_s = np.sort(self.decodes.since(now - max(FRESH_S, 2 * self.decode_s)))
        self.decode_s = statistics.median(self.decodes.since(now - 2 * self.decode_s))
        # A fault's pause is no jitter.
        mean_s = float(decodes_s.clip(max=2 * quantile(decodes_s, 0.5)).mean())
        lag_s = min(quantile(lags_s, rules.checked_quantile), 3 * quantile(lags_s, 0.5) + self.decode_s)
        self.first_delay_s = min(lag_s, rules.longest_first_delay_s)
        self._first_burst_s = float(np.interp(self.decode_s, rules.first_decodes_s, rules.first_bursts_s))
        # Tokens that need not wait for a check are not held for the buffer's sake.
        self.delay_s = self.first_delay_s + rules.longest_buffer_s if lag_s else 0.0
        gap_s = mean_s / self.mean_burst
        self._made_gap_s = gap_s + rules.pace_memory * ((self._made_gap_s or gap_s) - gap_s)
        self._least_pace_s = (1 + rules.least_stretch) * self._made_gap_s
        self.wanted_pace_s = max(self._needed_pace_s(), self._burst_pace_s(quantile(lags_s, 0.5)))
        paces_s = [other.pace_s for other in others if other.chats and other.pace_s]
        usual_s = min(statistics.median([self.wanted_pace_s, *paces_s]), self._most_pace_s)
        self.pace_s = max(usual_s, self._least_pace_s)
        self._needs.fade(now)
        self._sorted_leads_s = sorted(self._leads_s)

    @property
    def _most_pace_s(self) -> float:
        return (1 + self._rules.most_stretch) * self._made_gap_s

    def _needed_pace_s(self) -> float:
        rules = self._rules
        mild_s = min(self._needs.pace_s(rules.late_share), (1 + rules.mild_stretch) * self._made_gap_s)
        return max(mild_s, min(self._needs.pace_s(rules.most_late_share), self._most_pace_s))

    def _burst_pace_s(self, lag_s: float) -> float:
        """For the drafts that will fail in a young reply. Where passes are long, needs tell that too late."""
        rules = self._rules
        slack_s = max(self._first_hold_s(self.mean_burst) - lag_s, 0.0)
        thinness = math.exp(-slack_s / (rules.slack_decodes * self.decode_s or math.inf))
        return (1 + rules.burst_stretch * _unevenness(self.mean_burst) * thinness) * self._made_gap_s

    def release_at(self, chat: Chat, is_complete: bool) -> float:
        """When its next token should leave. `is_complete`: all of its tokens are checked."""
        rules = self._rules
        if not rules.paced:
            return -math.inf
        last_at = chat.timing.released_at
        usual_gap_s = min(
            self.decode_s / self._expected_burst(chat), chat.timing.last_gap_s, rules.longest_first_delay_s
        )
        haste = rules.ending_haste if is_complete else 2
        soonest = -math.inf if last_at == math.inf else last_at + usual_gap_s / haste
        if is_complete:
            return soonest
        return max(soonest, self._paced_at(chat))

    def take_over(self, chat: Chat, now: float) -> None:
        """Its reader lacks tokens that were checked elsewhere. The last of those are its buffer again."""
        token_buffer, request = chat.token_buffer, chat.request
        if not (request.reply and self.pace_s):
            return
        enough = math.ceil((self.decode_s + self._first_hold_s(self.mean_burst)) / self.pace_s)
        held = min(token_buffer.checked - len(request.prompt) - len(request.reply), enough + 1)
        if held > 0:
            token_buffer.released = token_buffer.checked - held
            token_buffer.sampled_at[token_buffer.released - token_buffer.prompt_tokens :] = [now] * held

    def rank_lead(self, chat: Chat, now: float) -> float:
        """The share of recent decodes that began with a shorter lead. It is below 1."""
        token_buffer, lead_s = chat.token_buffer, 0.0
        if held := token_buffer.sampled - token_buffer.released:
            lead_s = max(self._paced_at(chat) - now, 0.0) + held * self.pace_s
        self._leads_s.append(lead_s)
        return bisect_left(self._sorted_leads_s, lead_s) / (len(self._sorted_leads_s) + 1)

    def _paced_at(self, chat: Chat) -> float:
        rules, token_buffer, last_at = self._rules, chat.token_buffer, chat.timing.released_at
        sampled_at = token_buffer.sampled_at[token_buffer.released - token_buffer.prompt_tokens]
        first_s = self._first_hold_s(burst := self._expected_burst(chat))
        if last_at == math.inf:
            return sampled_at + first_s
        own = self._own_factor(chat)
        quickest_at = max(last_at + own * self._least_pace_s, sampled_at + rules.ample_holds * first_s)
        burst_s = _unevenness(burst) * min(self.decode_s, rules.longest_decode_s)
        latest_at = sampled_at + self.delay_s + rules.burst_decodes * burst_s
        return min(last_at + own * self.pace_s, quickest_at, latest_at)

    def _first_hold_s(self, burst: float) -> float:
        return self.first_delay_s + _unevenness(burst) * self._first_burst_s

    def _expected_burst(self, chat: Chat) -> float:
        return max(self.mean_burst + chat.timing.luck, 1.0)

    def _own_factor(self, chat: Chat) -> float:
        """Of its pace. Its drafts are taken to do as well as the others', unless its record is far off."""
        own_gain, far = self._expected_burst(chat) - 1, self._rules.own_pace_gain
        return self.mean_burst / (1 + min(max(self.mean_burst - 1, own_gain / far), own_gain * far))
