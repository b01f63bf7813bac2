"""How fast replies' tokens are checked, and how far a reply may run ahead of that.

Sums go before proofs. So when uplinks are full, passes stay quick, and only the checks show the load.
"""

import math
from collections.abc import Iterable

from shoal.engine.chat import Chat
from shoal.engine.rules import FELT_S, Rules


class Checks:
    def __init__(self, rules: Rules) -> None:
        self.tokens = 0  # That were checked since the last review.
        self.gap_s = 0.0  # Between those of a reply, on average.
        self._rules = rules
        self._replies_s = self._mean_tokens = 0.0  # Lately: all replies' time, and what that yielded.
        self._ahead_s, self._ahead_tokens = rules.unchecked_s, math.inf

    def review(self, chats: Iterable[Chat], unit_s: float, decode_s: float, elapsed_s: float) -> None:
        """While no check comes at all, the cause is a fault. That time says nothing of the load."""
        if not (replies := sum(map(_is_decoding, chats))):
            self._replies_s = self._mean_tokens = self.gap_s = 0.0
        elif self.tokens:
            left = math.exp(-elapsed_s / (FELT_S + 2 * decode_s))
            self._replies_s = left * self._replies_s + replies * min(elapsed_s, FELT_S)
            self._mean_tokens = left * self._mean_tokens + self.tokens
            self.gap_s = self._replies_s / self._mean_tokens
        self.tokens = 0
        self._ahead_s = max(self._rules.unchecked_s, self._rules.check_units * unit_s)
        self._ahead_tokens = self._ahead_s / self.gap_s if self.gap_s else math.inf

    def is_far_ahead(self, chat: Chat, burst: float, now: float) -> bool:
        """Then its next pass would only crowd out proofs. `burst` is the tokens that a pass yields."""
        unchecked = chat.token_buffer.sampled - chat.token_buffer.checked
        if unchecked >= self._rules.most_unchecked_tokens:
            return True
        if unchecked < self._rules.least_unchecked_passes * burst:
            return False
        return unchecked >= self._ahead_tokens or now - (chat.passes[0].finished_at or now) > self._ahead_s


def _is_decoding(chat: Chat) -> bool:
    """The wait for a reply's first check is no gap."""
    has_begun = chat.token_buffer.checked > max(len(chat.sequence.given), chat.repeats_until)
    return has_begun and bool(chat.passes) and chat.passes[0].is_reply and not chat.waiting_for
