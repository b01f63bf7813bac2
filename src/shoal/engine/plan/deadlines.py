"""Whether a chat that has not begun can still end by its deadline. Work for one that can't is wasted.

Only the load counts against a chat. One whose deadline an idle fleet would miss too is not refused for that.
"""

import math
from typing import NamedTuple

from shoal.engine.chat import Chat
from shoal.engine.rules import FELT_S, REMEMBERED_S, Rules


class Outlook(NamedTuple):
    wait_s: float  # For the prompts that are ahead of it, or in flight.
    prompt_s: float  # For its own, up to its first token.
    gap_s: float = 0.0  # Between its reply's tokens, if the fleet is full,
    idle_gap_s: float = 0.0  # and if it were idle.


class Deadlines:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self._reply_tokens = self._stops = 0.0  # Lately.
        self._checked_tokens = 0

    def review(self, checked_tokens: int, elapsed_s: float) -> None:
        """With all replies' tokens so far."""
        left = math.exp(-elapsed_s / REMEMBERED_S)
        self._reply_tokens = left * self._reply_tokens + checked_tokens - self._checked_tokens
        self._stops, self._checked_tokens = left * self._stops, checked_tokens

    def on_end(self, chat: Chat, now: float) -> None:
        """A reply that its limit or its deadline ends would have gone on."""
        is_cut = chat.token_buffer.sampled >= chat.most_tokens or now > chat.ends_at - FELT_S
        self._stops += chat.is_under_way and not is_cut

    def excess_s(self, chat: Chat, outlook: Outlook, share: float, now: float) -> float:
        """By how much the load would delay it beyond this share of the time that it can spare."""
        timeout_s = chat.ends_at - chat.came_at
        delay_s, spare_s = now - chat.came_at + outlook.wait_s, timeout_s - outlook.prompt_s
        gaps = min(chat.request.max_tokens - 1, self._reply_tokens / (self._stops + 1))
        if gaps * outlook.idle_gap_s < spare_s:
            spare_s -= gaps * outlook.idle_gap_s
            delay_s += gaps * max(outlook.gap_s - outlook.idle_gap_s, 0.0)
        return delay_s - max(share * spare_s, self._rules.harmless_delay * timeout_s)
