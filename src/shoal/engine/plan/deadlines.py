"""Whether a chat that has not begun can still end by its deadline. Work for one that can't is wasted.

Only the load counts against a chat. One whose deadline an idle fleet would miss too is not refused for that.
A reply's length is only a guess, so it counts only once replies do miss their deadlines.
"""

import math
from typing import NamedTuple

from shoal.engine.chat import Chat
from shoal.engine.rules import FELT_S, FRESH_S, REMEMBERED_S, Rules


class Outlook(NamedTuple):
    wait_s: float  # For the prompts that are ahead of it, or in flight.
    prompt_s: float  # For its own, up to its first token.
    gap_s: float = 0.0  # Between its reply's tokens, if the fleet is full,
    idle_gap_s: float = 0.0  # and if it were idle.


class Deadlines:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self._reply_tokens = self._stops = 0.0  # Lately.
        self._ends = self._misses = self._refusals = 0.0  # The same, with a shorter memory.
        self._is_wasting = False  # Replies miss their deadlines, or would if none were refused.

    def review(self, reply_tokens: int, elapsed_s: float) -> None:
        rules, left = self._rules, math.exp(-elapsed_s / REMEMBERED_S)
        self._reply_tokens, self._stops = left * self._reply_tokens + reply_tokens, left * self._stops
        left = math.exp(-elapsed_s / (2 * FRESH_S))
        self._ends, self._misses, self._refusals = (
            left * self._ends,
            left * self._misses,
            left * self._refusals,
        )
        is_missing = self._misses > rules.wasting_share * max(self._ends, rules.few_chats)
        is_refusing = self._refusals > rules.refusing_share * max(self._ends, rules.few_chats)
        self._is_wasting = is_missing or (self._is_wasting and is_refusing)

    def on_end(self, chat: Chat, now: float) -> None:
        """A reply that stood still at its deadline met a fault, and not the load."""
        if chat.is_under_way:
            is_short = chat.token_buffer.sampled < chat.most_tokens
            is_due = now > chat.ends_at - FELT_S
            self._ends += 1
            self._stops += is_short and not is_due
            self._misses += is_due and now < chat.timing.checked_at + FRESH_S

    def on_refused(self) -> None:
        self._refusals += 1

    def excess_s(self, chat: Chat, outlook: Outlook, share: float, now: float) -> float:
        """By how much the load would delay it beyond this share of the time that it can spare."""
        timeout_s = chat.ends_at - chat.came_at
        delay_s, spare_s = now - chat.came_at + outlook.wait_s, timeout_s - outlook.prompt_s
        gaps = min(chat.request.max_tokens - 1, self._reply_tokens / (self._stops + 1))
        if self._is_wasting and gaps * outlook.idle_gap_s < spare_s:
            spare_s -= gaps * outlook.idle_gap_s
            delay_s += gaps * max(outlook.gap_s - outlook.idle_gap_s, 0.0)
        return delay_s - max(share * spare_s, self._rules.harmless_delay * timeout_s)
