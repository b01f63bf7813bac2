"""The one throttle on prompts: a share of the fleet, which shrinks when replies are measured to slow down.

The share sets a pace, so that a long prompt reaches each layer evenly and not as one lump, and it sets how
much may be in flight. It spreads a burst over time. A queue that does not drain is no burst, and holding it
back would only idle the fleet. Engines hear each other's loads, since one's prompts slow another's replies.
"""

import math
from collections import deque
from collections.abc import Collection
from statistics import fmean, geometric_mean
from typing import NamedTuple

from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import PAUSE_STRIDES, TICK_S, Rules
from shoal.wire.chat_messages import Load


class Replies(NamedTuple):
    """An engine's totals so far."""

    jobs: int = 0
    layers_s: float = 0.0  # What those took, away and inside.
    idle_stride_s: float = 0.0


class Allowance:
    """What one kind of prompt may send."""

    def __init__(self, rules: Rules) -> None:
        self.tokens_per_s = self.tokens = 0.0  # The latter may be in flight.
        self._rules = rules
        self._owed_tokens, self._spent_at = 0.0, -math.inf  # As of its last pass. It may have saved some.

    def opens_at(self, flying_tokens: float) -> float:
        """When the next pass may start, if nothing settles before."""
        if flying_tokens >= self.tokens:
            return math.inf
        return self._spent_at + self._owed_tokens / self.tokens_per_s

    def spend(self, tokens: int, now: float) -> None:
        if self.tokens_per_s:
            # It may save up for two passes, or for the time that a timer may be late.
            most_saved = max(2 * self._rules.pass_tokens, self._rules.prompt_budget_s * self.tokens_per_s)
            owed = self._owed_tokens - (now - self._spent_at) * self.tokens_per_s
            self._owed_tokens, self._spent_at = min(max(owed, -most_saved), 0.0) + tokens, now


class PromptWindow:
    def __init__(self, rules: Rules) -> None:
        self.engines = 1  # Those that share the fleet.
        self.gauge = FleetUnits()
        self.share = rules.usual_share  # Of the fleet's capacity, for all engines' long prompts.
        self.allowances = (
            Allowance(rules),
            Allowance(rules),
        )  # Of this engine's short prompts, and of its long ones.
        self.slowdown = 0.0  # Its replies' time at a layer, over their usual one. 0 without replies.
        self.is_holding = False  # Prompts waited for it from one review to the next.
        self._rules = rules
        self._was_free = True
        self._replies = Replies()
        self._calm_s = self._unreplied_s = self._least_s = 0.0
        self._borne_share = rules.first_share  # The last that prompts had beside replies.
        self._is_starting = True  # The share doubles with each review, until replies feel it.
        self._queues = deque([0], maxlen=round(rules.lasting_s / (2 * TICK_S)))  # All engines', by review.

    def on_free(self) -> None:
        """No prompt waits for it."""
        self._was_free = True

    def review(
        self, gauge: FleetUnits, replies: Replies, queue: int, others: Collection[Load], elapsed_s: float
    ) -> None:
        """`queue` is this engine's unread tokens, if any prompt waits."""
        rules, self.gauge = self._rules, gauge
        jobs, layers_s = replies.jobs - self._replies.jobs, replies.layers_s - self._replies.layers_s
        self._replies, self.is_holding, self._was_free = replies, not self._was_free, False
        if not (gauge.unit_s and gauge.tokens_per_s):
            self.allowances = Allowance(rules), Allowance(rules)
            return
        holding = sum(load.is_holding for load in others)
        has_replies = jobs or self.slowdown or any(load.slowdown for load in others)
        # Beside replies, the others are taken to want their shares until they have had time to say.
        sharers = self.engines if has_replies and not self.is_holding else 1 + holding
        whole_tokens_per_s = gauge.tokens_per_s / sharers
        flight_s = (gauge.layers + 2) * rules.window_units * gauge.unit_s
        replies_per_s = jobs / gauge.layers / elapsed_s if elapsed_s else 0.0
        least_tokens_per_s = max(rules.least_of_replies * replies_per_s, rules.pass_tokens / flight_s)
        is_quiet = not (holding or self.is_holding)
        queue += sum(load.backlog_tokens for load in others if load.waiting or load.is_holding)
        self._queues.append(queue)
        self._measure(jobs, layers_s, is_quiet or self._may_slow(replies.idle_stride_s), elapsed_s)
        # Of many engines, one is always unlucky, so only their mean counts.
        slowdown = max(self.slowdown, fmean([load.slowdown for load in others if load.slowdown] or [0.0]))
        if is_quiet:
            # A burst starts from what the fleet is seen to carry, since it may report far more.
            seen_share = max(2 * replies_per_s / whole_tokens_per_s, self._borne_share)
            self.share = min(seen_share, rules.usual_share) if slowdown else 1.0
            self._is_starting = True
        else:
            self._borne_share = self.share if slowdown else self._borne_share
            # All engines scale their shares by the same signs, so a difference would otherwise last.
            common_share = geometric_mean([self.share, *(load.share for load in others if load.share)])
            self.share *= (common_share / self.share) ** min(elapsed_s, 1)
            self._steer(slowdown, elapsed_s)
        least_share = min(least_tokens_per_s / whole_tokens_per_s, rules.usual_share / 2)
        self._note_least(not is_quiet and self.share <= least_share, elapsed_s)
        self.share = max(self.share, least_share)
        shares = min(self.share / rules.long_share, rules.most_share), self.share
        for allowance, share in zip(self.allowances, shares, strict=True):
            allowance.tokens_per_s = max(share * whole_tokens_per_s, least_tokens_per_s)
            allowance.tokens = allowance.tokens_per_s * flight_s

    def _note_least(self, is_least: bool, elapsed_s: float) -> None:
        """If replies stay slow while prompts get their least, it is the fleet that has become slower."""
        self._least_s = self._least_s + elapsed_s if is_least else max(self._least_s - elapsed_s, 0.0)
        if self._least_s >= self._rules.lasting_s and self.slowdown > 1:
            self._calm_s *= self.slowdown
            self.slowdown, self._least_s = 1.0, 0.0

    def _may_slow(self, idle_stride_s: float) -> bool:
        """Whether the queue lasts, so that replies' slower pace should become their usual one."""
        rules, queues = self._rules, list(self._queues)
        if self._calm_s * self.gauge.layers * rules.most_slowdown > rules.lasting_slowdown * idle_stride_s:
            return False
        # It stood through the first half of the time, and has not shrunk by a tenth since.
        return 0 < 0.9 * min(queues[: len(queues) // 2]) < queues[-1]

    def _measure(self, jobs: int, layers_s: float, is_usual: bool, elapsed_s: float) -> None:
        self._unreplied_s = 0.0 if jobs else self._unreplied_s + elapsed_s
        if not (jobs and layers_s):
            self.slowdown *= self._unreplied_s < self._rules.readable_gap_s
            return
        self._calm_s = self._calm_s or layers_s / jobs
        slowdown = min(layers_s / jobs / self._calm_s, PAUSE_STRIDES)
        # A start must stop at the first sign. After that, a machine's hiccups are averaged out.
        weight = jobs / (jobs + self.gauge.layers) / (1 if self._is_starting else 3)
        self.slowdown = weight * slowdown + (1 - weight) * (self.slowdown or 1.0)
        if is_usual or slowdown < 1:
            self._calm_s *= 1 + (slowdown - 1) * min(elapsed_s / self._rules.calm_memory_s, 1)

    def _steer(self, slowdown: float, elapsed_s: float) -> None:
        """It can halve within a stride. Beside replies it takes four to double, as its effect is late."""
        rules, gauge = self._rules, self.gauge
        spare = min(
            (rules.most_slowdown - (slowdown and max(slowdown, 1))) / (rules.most_slowdown - 1),
            4 * (1 - gauge.backlog_s / (rules.most_backlog_units * gauge.unit_s)),
        )
        strides = min(elapsed_s / (gauge.layers * gauge.unit_s), 1.0)
        self._is_starting &= spare > 0 and self.share < rules.usual_share
        if self._is_starting:
            self.share = min(2 * self.share, rules.usual_share)
        else:
            growth = spare / 4 if spare > 0 else max(spare / 2, -1)
            self.share = min(self.share * 2 ** (growth * strides), rules.most_share)
