"""What an engine may ask of the fleet: how many chats, how many tokens of prompts, and which drafts."""

from collections.abc import Collection
from typing import NamedTuple

from shoal.engine.plan.headroom import Headroom, Strides
from shoal.engine.plan.window import PromptWindow, Replies
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load


class Usage(NamedTuple):
    """What an engine has running and waiting, and what that has lately taken."""

    running: int
    starting: int  # Chats that wait for nothing but room.
    queued_tokens: int  # Unread ones, if any prompt waits.
    reply_jobs: int  # So far,
    reply_jobs_s: float  # and their time, away and inside.
    strides: Strides


class Budget:
    def __init__(self, rules: Rules) -> None:
        self.headroom = Headroom(rules)
        self.window = PromptWindow(rules)

    def review(self, gauge: FleetUnits, usage: Usage, others: Collection[Load], elapsed_s: float) -> None:
        self.headroom.review(gauge, usage.strides, usage.running, usage.starting, elapsed_s)
        replies = Replies(usage.reply_jobs, usage.reply_jobs_s, self.headroom.idle_stride_s)
        self.window.review(gauge, replies, usage.queued_tokens, others, elapsed_s)
