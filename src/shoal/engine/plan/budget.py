"""What an engine may ask of the fleet: how many chats, how many tokens of prompts, and how many drafts."""

import math
from collections.abc import Collection
from statistics import fmean
from typing import NamedTuple

import numpy as np

from shoal.engine.chat import Kind
from shoal.engine.plan.headroom import Headroom, Strides
from shoal.engine.plan.window import Allowance, PromptWindow, Replies
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load


class Usage(NamedTuple):
    """What an engine has running and waiting, and what that has lately taken."""

    running: int
    starting: int  # Chats that wait for nothing but room.
    queued_tokens: int  # Unread ones, if any prompt waits.
    wait_s: float  # For a prompt that came now.
    busy: float  # The share of its processors' time.
    reply_jobs: int  # So far,
    reply_jobs_s: float  # and their time, away and inside.
    strides: Strides


class Budget:
    def __init__(self, rules: Rules) -> None:
        self.headroom = Headroom(rules)
        self.window = PromptWindow(rules)
        self.batch = Allowance(rules)
        self.drafts_a_pass = float(rules.most_drafts)
        self._rules = rules
        self._reply_jobs = 0
        self._fullness = 0.0  # Of whatever is fullest.

    def review(self, gauge: FleetUnits, usage: Usage, others: Collection[Load], elapsed_s: float) -> None:
        self.headroom.review(gauge, usage.strides, usage.running, usage.starting, elapsed_s)
        replies = Replies(usage.reply_jobs, usage.reply_jobs_s, self.headroom.idle_stride_s)
        self.window.review(gauge, replies, usage.queued_tokens, others, elapsed_s)
        self._allow_drafts(gauge, usage, others, elapsed_s)
        self._allow_batch(gauge, usage, others, elapsed_s)

    def allowance(self, kind: Kind) -> Allowance:
        return self.batch if kind is Kind.BATCH else self.window.allowances[kind]

    def _allow_batch(
        self, gauge: FleetUnits, usage: Usage, others: Collection[Load], elapsed_s: float
    ) -> None:
        rules, batch, long = self._rules, self.batch, self.window.allowances[Kind.LONG]
        jobs, self._reply_jobs = usage.reply_jobs - self._reply_jobs, usage.reply_jobs
        whole_per_s = gauge.tokens_per_s / self.window.engines
        if not (whole_per_s and long.tokens):
            return
        if usage.running or any(load.chats for load in others):
            spare = rules.batch_fullness - self._fullness
        else:
            spare = 1 - gauge.backlog_s / (rules.most_backlog_units * gauge.unit_s)
        least_per_s = rules.batch_of_replies * jobs / gauge.layers / (elapsed_s or math.inf)
        batch.tokens_per_s = max(spare * whole_per_s, least_per_s)
        batch.tokens = batch.tokens_per_s * long.tokens / long.tokens_per_s

    def _allow_drafts(
        self, gauge: FleetUnits, usage: Usage, others: Collection[Load], elapsed_s: float
    ) -> None:
        """They fade and never switch off at once, since every reader would then wait for a whole pass."""
        rules, stride_s = self._rules, usage.strides.median_s
        wait_s = fmean([usage.wait_s, *(load.wait_s for load in others)])
        waiting = wait_s / (rules.full_wait_strides * stride_s or math.inf)
        rise = min(max(gauge.fullness, gauge.busy, usage.busy, waiting), 1.0) - self._fullness
        # A change shows a stride later. Drafts return slowly, or the window would blame prompts for them.
        memory_s = 2 * stride_s + (rules.calm_memory_s if rise < 0 else 0.0)
        self._fullness += rise * elapsed_s / (elapsed_s + memory_s or 1)
        turns = [*rules.chains_shorten, *rules.drafts_end]
        self.drafts_a_pass = float(np.interp(self._fullness, turns, [rules.most_drafts, 1, 1, 0]))
